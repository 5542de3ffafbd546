# permit-263: a roster ends a joining by name

**Found by** an independent reviewer of [permit-234](permit-234-join-makes-no-exception.md)'s fix. Rank 2.

**How it shows.** An operator joins a phone to the mission of another zone. One roster makes it lead, and the next leaves the mission out: the phone is no longer a member. It is the same if a roster had listed it, and `mission join` came before `--members`. In 0.5.0 it stayed.

**Cause.** Since [permit-202](permit-202-roster-never-takes-back.md)'s fix a sync goes by a membership's last issue. A roster's change of part replaces the operator's, in the model too. And a joining that changes no part is still dropped while the mission is not filled.

**Fix.** A roster's change of part carries the joining over, and a joining is noted in any mission. See [acts and grounds](../acts-and-grounds.md).

**Tests.** `test_roster_ends_a_joining_by_name.py` and `model::filled`.

**Cost.** `--issued-by` now also hits a membership that the key has only joined again.

**Review.** A reviewer read the fix, and tried nothing new.
