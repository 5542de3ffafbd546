# restore-230: a late keyed repeat in an outage stops all deliveries

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 2.

**How it showed.** A caller repeated a replacement that was long committed, under its `Idempotency-Key`, in a blackout. All deliveries stayed closed, its next repeat opened nothing, and `status` said to "repeat that now", which by the command revokes the new phone. In a restore, a keyed revocation did the same.

**Cause.** [The new marks](../marks-with-owners.md) brought it. An intent had no request id, so the leader could not see that it was a repeat. And a late repeat lifted no mark, not even its own.

**Fix.** A cutoff carries the request's id. A log that has answered that id sets no mark. A mark keeps the id until another request shares the mark. While it has it, that request's repeat lifts it, and `status` says to give it up.

**Also weighed.** Dropping such a mark once the log is whole. But the caller may have used an old key for a new theft, and was told that deliveries wait for its repeat.

**Cost.** One more log entry when a second request shares a mark. A list's intent still has no id (restore-241).

**Tests.** The scenes marked restore-230, and `a_late_repeat_in_a_restore_lifts_its_mark_unless_another_request_shares_it`.
