# permit-232: a thief's membership came back with a leaver

**Found by** an independent reviewer of [filled missions](../filled-missions.md).

**How it showed.** A stolen key joined a phone to a zone's mission, and took it off the roster. After `revoke --issued-by`, the runbook's own sync put it back in that mission. If the sync came first, the command missed it too (rank 1).

**Cause.** A reservation had no author, and a return gave the membership the roster's.

**Fix.** A reservation's measure has the time of the joining, which outlasts returns. The audit trail says whose act that was. Either action makes a thief's standing reservation an exception, and treats a returned one as the key's own membership.

**Not chosen.** To end the reservations that the thief's *roster* made. That hits the good lead whom he dropped, and misses a phone that a good roster dropped.

**Tests.** `test_thiefs_membership_returns_with_a_leaver.py`, seen to fail without the fix, and `model::filled`.

**Cost.** One measure for each time of joining among a sync's reservations. Those from before 0.6.0 have no time, and are not found.

**Review.** A lead that the thief had made and taken off the roster was closed on real processes, unless a good joining had come first: [permit-261](permit-261-thiefs-lead-behind-a-good-joining.md).
