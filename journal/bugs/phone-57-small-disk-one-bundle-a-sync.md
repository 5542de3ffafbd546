# phone-57: on a small disk, most syncs brought one bundle

**Found by** a tester's lead, and shown on the real programs.

**How it showed.** On a disk of 10 MiB, an application synced and confirmed in a loop. After 40 calls it lacked some of 300 bundles of 70 KB, and half of the calls had brought one.

**Cause.** Confirmed bundles take room until the store is scrubbed, which happened once a second.

**Fix.** A device whose mail has found no room scrubs before it collects again. The same mail takes 14 calls.

**Test.** `test_each_sync_on_a_small_disk_gets_the_room_that_was_confirmed`.

**Cost.** One more scrub for each such call. What a relay has sent beyond the room is still sent twice.
