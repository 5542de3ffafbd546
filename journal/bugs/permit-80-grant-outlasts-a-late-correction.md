# permit-80: a grant ended late if the time was corrected after its date had passed

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** reading, as what was left of [restore-11](restore-11-grants-from-a-corrected-time.md), and then shown on the real programs.

**How it showed.** The network's time is 20 s ahead, and a grant is made for a day. `confirm-time` follows 27 s later. The grant then ended a day and 20 s after it was made.

**Cause.** `confirm-time` shortened only grants whose date was still in the future. Nothing said since when the time was wrong.

**Fix.** The log notes when the time was last taken from wall clocks: at the founding, at a step by `confirm-time`, and after a reboot of every machine. An upgrade and a restore count too, since the log cannot know what came before.
Between those, the time drifts by 1% at most. So it was surely ahead since the last of them, back to 100 times the step. Grants from that span are shortened.

**Test.** `test_a_grant_lasts_no_longer_for_a_late_correction_of_the_time`, and `a_correction_shortens_all_that_was_granted_while_the_time_was_ahead_and_nothing_else`.

**Cost.** A grant does not record whether it was made for a length or until a date. So more of the second kind now end early by the step, with their mail kept.

**Not chosen.** Shortening older grants too. They may have been made by a right time, and if not, they end late by less than 1% of their length. A grant from before an upgrade or a restore can end late by the whole step.

**A mission's end is not affected,** as we had thought. `--until` takes only a date, and the rule's grants ended at that date after a step of five hours.
