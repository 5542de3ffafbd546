# restore-424: a mission's later end passes for the repeat of an earlier one

**Found by** an independent reviewer of the fix of restore-236. Rank 2.

**How it showed.** In simulated time, a `mission set --until` was held up. One with a later date lifted its mark, and deliveries opened.

**Cause.** The mark had no date.

**Fix.** It has one, as for `--since`, and `status` shows it. Only an end that is no later repeats it.

**Tests.** `a_later_end_of_a_mission_is_no_repeat`.
