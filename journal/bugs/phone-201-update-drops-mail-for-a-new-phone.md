# phone-201: updating a phone dropped its bundle for a replaced phone

**Found by** an independent tester of upgrades.

**How it showed.** In a network that had once had a blackout, a phone on 0.4.0 queued a bundle after its recipient's replacement, and was updated. The bundle never left.

**Cause.** 0.4.0 kept no era, and no release before 0.6.0 kept the moment by the monotonic clock, so nothing could be counted back.

**Fix.** That moment follows from the bundle's date and the saved anchor, if the anchor is surely the older. The rule of [phone-200](phone-200-mail-for-a-new-phone-is-dropped.md) then applies, also to what 0.5.0 has queued.

**Test.** `test_updating_a_phone_drops_its_bundle_for_a_replaced_phone.py`.

**Cost.** None. If the phone also reboots, the bundle is `in_doubt`, as after any blackout that it may have missed.

**Review.** Only read.
