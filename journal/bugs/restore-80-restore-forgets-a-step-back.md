# restore-80: a restore forgot that the time was set back

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** reading, as what was left of [restore-33](restore-33-order-after-the-time-is-set-back.md), and then shown on the real programs.

**How it showed.** A network runs five hours ahead, is backed up, corrected with `confirm-time`, and restored from that backup. Both faults of restore-33 were back:
`device replace --broken` did not deliver the phone's mail, and `grant renew` extended a mover's old edge.

**Cause.** Only the authority's log had the step. [A step forward](restore-110-restore-forgets-a-lag.md) was forgotten likewise.

**Fix.** The step has cards, which every relay keeps. They list the dates that it left in the future, in their order.

**Test.** `test_a_restore_does_not_forget_that_the_time_was_set_back`, the same in `permissions::steps_in_time`, and `cards_give_the_same_order_back_whichever_comes_first`.

**Not chosen.** Working the dates out from the audit. A rule's date is not that of its entry.

**Cost.** A card on every relay for each 256 such dates.
