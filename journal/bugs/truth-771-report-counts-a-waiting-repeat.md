# truth-771: a report counted a repeat that came after the phone had left

**Found by** the author of [truth-203](truth-203-report-counts-a-repeat.md)'s fix, as what it left.

**How it showed.** A standby repeats an order when its recipient has been away for a minute. The report counts the repeat as *never handed*, beside the original.

**Cause.** Custodians read no id of a bundle that no clearance covered.

**Fix.** On an edge with several runs they read those too, last of all, and name only the ones whose id occurs twice. The authority takes each out of the count that it was in.

**Why the search ends after a second.** Testimony holds the purge up, and a report waits 2 s for it. A disk that cannot be read would otherwise cost the whole testimony, for the sake of a count that errs on the high side. What is not reached is [truth-772](truth-772-repeat-beyond-the-list.md).

**Cost.** Up to 1,000 reads for each device, and a second more for each revocation on a slow disk. One field in the evidence, which release 0.5.0 ignores.

**Tests.** `of_the_bundles_that_no_clearance_covers_only_repeats_are_named` at the relay, which failed without the fix, and `a_repeat_that_waits_beyond_all_clearances_counts_once` at the authority. Neither runs real processes.

**Review.** On real processes, three orders were sent, and two minutes later a fourth. A standby repeated three of those and sent a fifth. Each report counted five: with the first three collected, read by a thief who signed nothing, or unread. The thief's three were all *maybe handed*, also with a relay down. No custodian that lies was tried, and no relay of 0.5.0.
