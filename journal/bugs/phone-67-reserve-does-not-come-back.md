# phone-67: after a full disk the reserve did not come back

**Found by** a lead of an independent tester of the clients, and shown on the real programs.

**How it showed.** Another program filled the disk, freed it, and filled it again. The phone had synced in between, but `confirm` failed with `disk_full`.

**Cause.** Only a scrub renewed `device.db.reserve`, and the last one had run while the disk was still full.

**Fix.** Each transaction renews it, if there is room.

**Test.** `test_an_inbox_is_confirmed_on_a_disk_that_is_full_for_the_second_time`. Its first version passed without the fix: the first `confirm` had shrunk the store enough to renew the reserve at once.

**Cost.** One `stat` a transaction. A device that does nothing while there is room cannot take it.
