# After the time was set back, earlier acts counted as later

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** an independent tester of the operator's tools.

**How it showed.** A network was founded five hours ahead and corrected with `confirm-time`. For five hours `grant renew` extended a mover's old edge, and `device replace --broken` quarantined the phone's mail.

**Cause.** The authority ordered grants, leavings, memberships and phones by their dates, and a broken phone's release ended ten seconds from now. Dates from before the step lay in the future.

**Fix.** The step is logged, and notes the dates that it leaves in the future, in their order. Comparisons go through `Dates::moment`, which puts those at the step.
A phone that was invited before a step is released up to the latest time that the network has shown since.

**Test.** `test_acts_from_before_the_time_was_set_back_count_as_earlier`, and `acts_keep_their_order_across_two_steps`.

**Not chosen.** Rewriting the dates: revocations are signed, and cards would all have to be issued again. Dates that never go back: senders give up mail by a revocation's date.

**Cost.** If a phone that was called broken is in other hands after all, what it gives to a relay that has not heard of the revocation is released for the length of the step, not for ten seconds.

**What is left,** by reading. Relays and phones still compare their own stamps with the dates of returns, joinings and leavings from before the step.
Restores, `--since` and releases became restore-80, restore-81 and restore-82.
