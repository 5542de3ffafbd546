# permit-80: a grant ends late if the time is corrected after its date has passed

**Found by** reading, as what was left of [restore-11](bug-restore-11-grants-from-a-corrected-time.md), and then shown on the real programs.

**How it shows.** The network's time is 20 s ahead, and a grant is made for a day. `confirm-time` follows 27 s later. The grant then ends a day and 20 s after it was made. The excess is the size of the step.

**Cause.** `confirm-time` shortens only grants whose date is still in the future. Nothing says since when the time was wrong.

**Open.** No fix was tried. Shortening every grant would stop mail under those that were right.

**Test.** `test_a_grant_lasts_no_longer_for_a_late_correction_of_the_time`, expected to fail.

**A mission's end is not affected,** as we had thought. `--until` takes only a date, and the rule's grants ended at that date after a step of five hours.
A rule's grants with `--term 1d` did have 29 hours left, but they would have renewed themselves anyway.
