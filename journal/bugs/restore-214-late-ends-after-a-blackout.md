# restore-214: grants ended late after a blackout with the time ahead

**Found by** an independent reviewer of the promises, where it stood as a limit.

**How it showed.** The time was an hour ahead, and every machine was off for ten minutes. After `confirm-time`, a grant for five minutes still held.

**Cause.** The correction went on from the last logged time, as if the outage had taken none.

**Fix.** It first steps forward. The clocks show the error less the outage. If logged steps account for more than that, the rest is the outage. Otherwise nothing bounds it, and it counts as the error that shows.

**Tests.** `a_grant_ends_during_a_power_cut_though_the_time_was_ahead`. `the_signed_time_never_goes_back_and_operators_see_utc` demanded that a cut of 60 s be left out of the time, and now demands that it is counted.

**What failed.** Always taking at least the error that shows cut five hours off everything in that test, for an outage of a minute.

**Cost.** A network that was founded ahead, and is corrected only after a blackout, ends everything early by up to its error.

**Still open: restore-360.** A time that is 500 s ahead and a cut of 600 s leave the same clocks and logs as a right time and a cut of 100 s. So no rule can count the first without ending mail early in the second. For the same reason, a network that was founded ahead counts at most half of its error.

**Review.** Only read.
