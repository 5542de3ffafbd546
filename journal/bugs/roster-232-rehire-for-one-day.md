# roster-232: a rehire for one day never ended

**Found by** an independent reviewer of the fixes to rosters.

**How it showed.** With a last day of `2027-03-01` and a rehire at `2027-03-01 08:00`, she stayed for good (rank 1). 0.5.0 did the same.

**Cause.** The rehire was compared with the start of the last day.

**Fix.** It must be written with a later day. To compare it with the day's end in UTC would take out someone who is rehired next morning in Tokyo.

**Tests.** `a_rehire_on_the_morning_of_the_last_day_has_not_followed_it`, and `test_rehire_for_one_day_never_ends.py`, which was seen to fail without the fix.

**Cost.** Someone who leaves and is rehired on one day needs a time on both, as she did where neither had one.

**Review.** It held on real processes where both cells have one offset, east or west. [roster-260](roster-260-rehire-on-another-clock.md) is open.
