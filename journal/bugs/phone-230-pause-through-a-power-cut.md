# phone-230: a sender that was paused through a power cut revived old mail

**Found by** an independent reviewer of the fixes in the device library.

**How it showed.** A sender rebooted, queued a bundle without the time, and was paused through a power cut, a revocation and a regrant. The bundle arrived on the new grant. The fix of phone-200 had opened that way.

**Cause.** A count forward and a count back had to agree. But such a bundle gets its dates by counting back, so the count was compared with itself.

**Fix.** A bundle keeps the count forward as it stood when it was queued. Across a reboot that is the wall clock's. It can only hold a bundle back, and never free one.

**Tests.** `test_a_pause_through_a_power_cut_frees_nothing`, seen to fail, and `a_pause_frees_nothing_that_was_queued_without_the_time`.

**Cost.** 12 bytes a bundle, and that of [phone-232](phone-232-pause-after-a-reboot.md).
