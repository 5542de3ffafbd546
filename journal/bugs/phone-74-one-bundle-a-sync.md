# phone-74: with under 4.8 MB free, each sync brought one bundle (partly fixed)

**Found by** a reviewer of the device's store, on a disk of 6 MiB. The spares bring a store to that point sooner.

**Cause.** An inbox that is not empty leaves room to send 2 MiB. Where even the empty one could not, nothing followed the first bundle.

**Fix.** There the inbox takes an eighth of the room.

**What is left.** A disk with barely the room to send 2 MiB takes only a few bundles a call, since it keeps that promise. Each call still gets on.

**Test.** `test_a_disk_without_room_to_send_2_mib_still_takes_many_bundles_a_sync`.

**Cost.** Such a disk has an eighth less room for sending until the inbox is confirmed.
