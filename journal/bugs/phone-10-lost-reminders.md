# A restored phone lost its reminders when its first link ended early

**Found by** an independent tester of the clients.

**How it showed.** A lead that had collected from 600 senders was restored, and synced on a budget. It was told of 257, and then got about 40 of 600 new reports in 60 syncs.

**Cause.** Relays list reminders by grant, and the device kept the highest serial that it had seen. Its next Hello then asked for none.

**Fix.** Until `Synced` ends the list, the device stores its old serial and the last grant, and greets with both.

**Tests.** `progress::a_restored_phone_asks_for_the_reminders_that_a_broken_link_did_not_bring`.

**Dropped on paper.** Keeping only the old serial. A list longer than the budget would then have begun again for ever.
