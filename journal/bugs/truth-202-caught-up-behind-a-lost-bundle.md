# truth-202: a phone heard *caught up* while a bundle waited behind a lost one

**Found by** an independent tester.

**How it showed.** Two bundles left together, and every custodian's disk damaged the first. The second had no mark, so the recipient took the first for one that was never accepted.

**Cause.** The relays knew that they had lost records, and their verdicts did not say so.

**Fix.** A relay notes on its disk when it last found damage, and gives that time with each verdict for 30 days. A gap from before it is a delay at that relay, so the phone tries the others. One that has had no damage still says *caught up*.
The second bundle comes once its sender has vouched for the gap, as before.

| not taken | why |
| --- | --- |
| Every gap is a delay | A sender that goes away in an upload would keep its recipient delayed, with no fault |
| A note of the lost position | Damage to a header leaves no position |
| Pass the gap | The first may be in its sender's outbox, and would be accepted and dropped |

**Tests.** `test_caught_up_is_true_behind_a_lost_bundle`, and `a_gap_from_before_its_relays_disk_was_damaged_is_a_delay`.

**Cost.** If all three custodians find unrelated damage while a gap is open, its recipient is delayed until that closes or expires. Mail still comes.

**What is left.** A custodian that never had the first bundle knew of no loss, which was [truth-562](truth-562-caught-up-at-the-relay-that-never-had-it.md). Phones on 0.5.0 ignore the time.

**Review.** Another phone's bundle was damaged while a never-accepted gap was open. With one or two custodians damaged, `recv` was caught up at once, but on the smallest budget about every second `sync` ended as `not_whole`. With all three, mail came, but the phone was not caught up until the gap expired, and `status` named no problem. Before the fix it was caught up in all these cases.
