# truth-551: a backup says `in_doubt` of a bundle that a replaced phone has read

**Found by** the author of the fix of [truth-231](truth-230-backup-says-will-not-reach.md), by reading. [clocks-and-new-grants.md](../clocks-and-new-grants.md) has the fix, and what follows is from before it.

**How it shows.** A phone queues a bundle after a reboot, is backed up, and delivers it. The relays crash at once, and the recipient's phone is then replaced. The restored backup says `in_doubt`.
Without the crash, or with one after the replacement, it says *unknown*.

**Cause.** The device takes logs that show no handover beyond its own last position for proof that nothing has left. A crash loses the last handovers before they are logged.

**What failed.** I had the device also go by the edge's last position, by what custodians hold and by their receipts. The scene still failed. I did not trace why. Most likely the crash loses the receipt too, and the replacement then purges the bundle.

**Not built.** To take every lost boot's clearance for a doubt would make *unknown* of a rebooted phone's unsent mail after any relay's restart. A mark before each bundle that was queued undated would end it, for a round trip and a note at three relays each.

**Test.** `test_nor_is_one_that_it_delivered_to_a_phone_which_is_replaced_since` is expected to fail.
