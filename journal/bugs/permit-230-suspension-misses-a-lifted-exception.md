# permit-230: `suspend --issued-by` missed an exception that the key had lifted

**Found by** an independent reviewer of [filled missions](../filled-missions.md).

**How it showed.** A thief's roster listed a phone in the mission that it was kept out of, and the next roster did not. The command said *committed*, and the phone got the fleet's orders (rank 1).

**Cause.** No membership was left on record, and only a revocation looked for lifted exceptions. The operators' model had been taught the same, so it agreed.

**Fix.** A suspension puts such an exception back too.

**Not chosen.** To suspend the membership by the fill. A new zone, or a night off the roster, ends such a suspension.

**Tests.** `test_suspend_issued_by_misses_a_lifted_exception.py`, seen to fail without the fix, and `model::filled`.

**Cost.** It is a leaving: the phone's waiting orders may end as `not_member`, and it takes `mission join`, not `resume`, to bring it back.

**Review.** Only read. Where the lifted exception is still on record it is only suspended, and [permit-260](permit-260-night-off-the-roster-lifts-a-suspension.md) ends that.
