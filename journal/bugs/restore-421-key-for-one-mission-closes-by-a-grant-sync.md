# restore-421: a key for one mission stops all deliveries by a `grant sync`

**Found by** an independent reviewer of the fix of restore-236. Rank 3.

**How it showed.** An admin of one mission ran `grant sync --yes` in a blackout. Deliveries stayed closed for it, and its repeat was refused, as that key's always is.

**Cause.** Its mark named no concerns, which passes for a list too long to judge.

**Fix.** It concerns the whole network, like an operator's revocation.

**What is left.** A revoker's `device sync`, and that of a mission's admin with another mission's rows, close deliveries although they are refused later. Both were seen on real processes. They belong to restore-238: a mark has too little of its request to be judged as that would be.

**Tests.** `a_key_for_one_mission_closes_nothing_by_a_sync_of_all_grants`.

**Fixed in 0.7.0.** [Kept requests](../kept-requests.md) are judged by their own handlers, and a sync that would be refused holds nothing.
