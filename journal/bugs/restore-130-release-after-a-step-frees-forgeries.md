# restore-130: after a step back, a release by the time of a theft freed the thief's mail

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** an independent reviewer of the fix of [restore-82](restore-82-release-misses-mail-stamped-ahead.md), which had caused it. No release has it.

**How it showed.** The time is 40 s ahead. A phone sends a report, is stolen, sends a forgery and is revoked. The time is corrected, and the operator releases by the time that the network showed at the theft. Both were delivered.

**Cause.** Read as a true time, that was after the revocation, so it vouched for all that the phone had sent. But a time that the network has shown twice can mean either.

**Fix.** The fix of restore-82 is undone, so no release reaches past its own time.

**What failed.** We first only narrowed it, to a time before the date of the phone's invite. A second reviewer then set the time back too far, to before the theft, and the forgery was freed again.

**Test.** `test_a_release_by_a_time_from_before_the_correction_frees_no_forgery`, and `a_release_by_a_time_that_the_network_showed_while_ahead_frees_nothing_later`.

**Not chosen.** Comparing with the revocation's date alone, which leaves the leak where the phone is revoked after the step. The logic test has that case.

**Cost.** restore-82 is open again. Its mail waits, and none is lost by it unless it expires.
