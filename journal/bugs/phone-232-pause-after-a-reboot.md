# phone-232: a sender that was paused after a reboot revived old mail

**Found by** an independent reviewer of the fixes in the device library.

**How it showed.** As [phone-230](phone-230-pause-through-a-power-cut.md), with no power cut. This rule was older than the fix under review.

**Cause.** Within one era, the count back was believed by itself. It is late by as long as the machine was paused.

**Fix.** The count forward must be past the revocation too.

**Test.** `test_a_pause_frees_nothing`, seen to fail.

**Cost.** A phone that boots with its wall clock behind shows the same two counts as a paused one. If its count is from before a revocation that it has missed, what it queues before its next contact ends as `in_doubt`.
A machine that boots with its wall clock ahead, and is then also paused, has both counts late: [phone-360](phone-360-pause-after-a-fast-boot.md).
