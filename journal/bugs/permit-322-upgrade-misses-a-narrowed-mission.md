# permit-322: the upgrade misses a mission that is no longer filled (open)

**Found by** an independent tester of the upgrade. Rank 2.

**How it shows.** Under 0.5.0, `--members named` puts someone out of a filled mission while its order waits for her. After the upgrade, the lead's phone is replaced with `--broken`. She collects the order, even if `mission set` was repeated.

**Cause.** [permit-200](permit-200-dropouts-collect-orders.md)'s fix names an earlier release's dropouts only for missions that are still filled. Nothing but a leaving stops a replaced sender's order.

**Why it is open.** No fix has been tried. It ends as the orders from before the upgrade expire.

**Test.** `test_upgrade_misses_a_mission_that_is_no_longer_filled.py`, which is expected to fail.
