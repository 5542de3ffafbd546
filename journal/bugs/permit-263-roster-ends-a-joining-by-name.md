# permit-263: a roster ends a joining by name (open)

**Found by** an independent reviewer of [permit-234](permit-234-join-makes-no-exception.md)'s fix. Rank 2.

**How it shows.** An operator joins a phone to the mission of another zone. One roster makes it lead, and the next leaves the mission out: the phone is no longer a member. It is the same if a roster had listed it, and `mission join` came before `--members`. In 0.5.0 it stayed.

**Cause.** Since [permit-202](permit-202-roster-never-takes-back.md)'s fix a sync goes by a membership's last issue. A roster's change of part replaces the operator's, in the model too. And a joining that changes no part is still dropped while the mission is not filled.

**Why it is open.** No fix has been tried. Who named a member has to be kept apart from who gave it its part.

**Test.** `test_roster_ends_a_joining_by_name.py`, which is expected to fail.
