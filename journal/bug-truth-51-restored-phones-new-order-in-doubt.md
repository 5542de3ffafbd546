# truth-51: a restored phone's new order ends as `in_doubt` for a joiner (open)

**Found by** a reviewer of the fix for truth-41, which caused it.

**How it shows.** The original cancels an order after the backup, and someone joins the mission. The restored phone queues a new order offline, and reboots before it connects. The joiner does not get it, and the sender hears `in_doubt` for her.

**Cause.** After the reboot the phone knows only that it queued the order since the backup's last contact. So it may be the one that was cancelled.

**Not fixed, and no code was tried.** The custodians keep one time, and the store looks the same if the backup was made after the order was queued. Going by the wall clock would send a cancelled order whenever that clock was ahead.
A cure needs the ids of cancelled orders at the sender's custodians. The fix for truth-41 stays: without it a cancelled order is delivered, while here the sender is told and can send again.

**Test.** `test_a_restored_phones_new_order_reaches_who_joined_since_the_backup` is expected to fail.
