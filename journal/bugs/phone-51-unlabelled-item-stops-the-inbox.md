# phone-51: with failover on, a damaged item without a label stops the inbox

The scene with an earlier release is now `upgrade::phones::a_report_that_0_3_0_stored_is_fetched_again_if_its_side_file_is_lost`, on [a sample](../floor.md).

**Found** while fixing [phone-49](phone-49-old-store-signs-for-a-lost-report.md), of which it is the rest.

**How it shows.** The disk loses an unconfirmed bundle that 0.3.0 stored, or an item together with its label. Reading fails with `damaged`. Relays keep the bundle, and the standby gets it.

**Cause.** Nothing says which bundle the item was: 0.3.0 stored neither labels nor held receipts.

**Fix.** The device notes the header of all that relays send again (`inbox/roll_call.rs`). Those that it has delivered and that the inbox lacks take the lost numbers, if they fit in one way only.
Otherwise the numbers get notices, and all those bundles come as `late`. Labelling the inbox at the upgrade was dropped on paper: it misses earlier damage, and needs room.

**Test.** `test_a_lost_report_that_an_earlier_release_stored_is_fetched_again`, and both cases in `lost::`.

**Cost.** It takes two links, and waits while any edge is held. In the unclear case a report that was handled can come again, as it would at the standby.
