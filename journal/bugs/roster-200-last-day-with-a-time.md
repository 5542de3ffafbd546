# roster-200: a last day with a time ended 24 hours late

**Found by** an independent tester of use in the field.

**How it showed.** A roster gave a leaver's last day as yesterday at `23:59:59Z`. The nightly sync exited with 0, and she got orders until the next night.

**Cause.** The reader turns every cell into a moment, and the roster added a day to each, as if it were a day's start.

**Fix.** A day is added only to a cell that names no moment. We first meant to take every written time for its instant. But spreadsheets and databases export a plain day as `2027-03-10 00:00:00`, and such a file would then cut everyone off on the morning of their last day. So midnight with no offset is still a day. With an offset it is an instant, which errs early.

**The same mistake elsewhere.** A rehire counted as come up to 24 hours ahead, also with a time and an offset, and that alone let a leaver back in. Now it must have come. The allowance stays only beside a status that says *active*, where the date just explains an old last day. Without it, a sync east of UTC would stop on every rehire's first morning, and leave that day's leavers in. [roster-202](roster-202-grant-opens-early.md) is the third.

**Tests.** `a_last_day_with_a_time_ends_at_that_time` and `a_leaver_is_not_back_before_her_rehire_unless_her_status_says_so`, both seen to fail without the fix, and the scene.

**Cost.** An export that writes a last day as `T00:00:00Z` takes its leaver out a day earlier than before.

**Review.** Ten more spellings were played on 0.5.0 and on the fix. `11:59:59 PM` and `20270109T0800Z` held, and `24:00` is refused. The rest gave [roster-230](roster-230-days-offset-read-as-a-time.md) and [roster-232](roster-232-rehire-for-one-day.md).
A last day of `23:59:59-08:00` with a rehire on the next day, written with no offset, counts as left. That errs early, and follows from dates being in UTC.
