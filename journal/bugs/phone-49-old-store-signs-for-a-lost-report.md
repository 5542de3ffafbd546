# phone-49: a damaged report in a failover store of 0.3.0 was called delivered

The scene with an earlier release is now `upgrade::phones::a_report_that_0_3_0_stored_is_fetched_again_if_its_side_file_is_lost`, on [a sample](../floor.md).

**Found by** a reviewer of the fix for [phone-2](phone-2-unreadable-item.md).

**How it showed.** A server on 0.3.0 was killed before it confirmed a report, lost the side file, and was upgraded. It gave a notice and signed for the report, which the standby then lacked.

**Cause.** Only an item with a label is fetched again, and 0.3.0 wrote none. The others became notices.

**Fix.** With failover on, an unreadable item without a label stops the inbox, so nothing from there on is confirmed.

**Test.** `test_a_lost_report_that_an_earlier_release_stored_is_not_signed_for`.

**Cost.** That copy's inbox stopped for good, until the fix of [phone-51](phone-51-unlabelled-item-stops-the-inbox.md).
