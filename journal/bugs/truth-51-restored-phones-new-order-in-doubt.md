# truth-51: a restored phone's new order ended as `in_doubt` for a joiner

**Found by** a reviewer of the fix for truth-41, which caused it.

**How it showed.** The original cancelled an order after the backup, and someone joined the mission. The restored phone queued a new order offline, and rebooted before it connected. The joiner did not get it.

**Cause.** The custodians kept one time for all that was given up. After the reboot the phone knew only that it had queued the order since the backup's last contact, so it might have been the cancelled one.

**Fix.** That of truth-53: the custodians keep a mark for each bundle, and no time is compared.

**Tests.** The scene `test_a_restored_phones_new_order_reaches_who_joined_since_the_backup`, and `a_backup_gives_a_joiner_no_order_that_its_original_has_cancelled_but_every_other`.
