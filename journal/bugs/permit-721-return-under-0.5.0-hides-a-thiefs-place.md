# permit-721: a return under 0.5.0 hides a thief's place from `--issued-by`

**Found by** an independent tester of the upgrade, who played one random history on 0.5.0, on 0.6.0 and across the upgrade. Rank 2.

**How it showed.** Under 0.5.0, a stolen key's roster listed a phone in another zone's filled mission. The owners' rosters left the phone out once, and listed it again without that mission. After the upgrade, `revoke --issued-by` matched nothing and exited with 1. The phone collected that mission's orders, until the next sync took its place away.

**Cause.** Release 0.5.0 gave a returning leaver all her places back, under the issue of the roster that listed her again. `earlier_grounds` traces such a place to a joining by name, but not to a roster.

**Fix.** The audit trail of 0.5.0 names every change that a roster made to a device's missions. `last_giving` reads those backwards, and passes over each return that gave no more than the device had had. `--issued-by` takes what it finds as a ground of the place, and of a lead's appointment.

**Tests.** `test_return_under_0_5_hides_a_thiefs_place.py`. Its second scene shows that a place from the owners' roster stays.

**What cannot be told.** Whether the roster of the return listed the mission too. The place then counts as the thief's, as it does without a night off.

**Cost.** `--issued-by` reads the trail again for each such place.

**Review.** On real programs, the owners' places from before and after the loss stayed, with a night off or without. Replaced phones were not tried.
