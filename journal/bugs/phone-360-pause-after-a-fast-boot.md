# phone-360: a pause after a boot with a fast clock revived old mail

**Found by** the author of the fix of [phone-232](phone-232-pause-after-a-reboot.md), by reading.

**How it showed.** A sender booted with its wall clock ahead, queued a bundle, and was paused through a revocation and a regrant. The bundle went on the new grant.

**Cause.** The count forward and the count back each had to be past the revocation, and both were late. What 0.5.0 had queued had no count forward, and a second pause erased it.

**Fix.** The two counts must also agree, within 3 s and a ten-thousandth of the time offline. Otherwise only the last contact counts. For 0.5.0's bundles the count forward is worked out from the saved anchor. One that 0.5.0 has already counted back proves nothing.

**Tests.** `a_pause_frees_nothing_though_the_wall_clock_was_ahead_at_the_boot` and `nor_does_a_second_pause_once_the_bundle_is_dated`.

**Cost.** A phone whose wall clock jumps across a reboot gives up, as `in_doubt`, what it queues before its next contact for an edge that was revoked meanwhile. It shows the same readings as one whose clock jumped further, and that was then paused.

**What it left: phone-361,** which [a later design](../clocks-and-new-grants.md) ends. If the pause is just as long as the clock was ahead, every reading equals that of a sound phone which was off for that much longer. To refuse that one would drop all that a rebooted phone writes for a replaced one, which was phone-200. `such_a_pause_leaves_every_reading_as_a_sound_phone_has_it` plays both courses, so no fix exists that keeps that mail. It takes a monotonic clock that stands still, which the promises rule out, and a second error of just that size.

**Review.** 12,000 random courses in simulated time mixed reboots, wrong wall clocks, pauses, slow and stale answers, blackouts and corrections. Seven revived old mail, each with a pause that matched a clock's error to within 3 s. In three of them that error was the network's, after a blackout, so phone-361 needs no reboot of the sender. A second reviewer read the proof for phone-361, and found no reading that differs.
