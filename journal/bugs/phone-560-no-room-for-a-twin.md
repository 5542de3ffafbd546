# phone-560: a write with no room for its twin can still be torn

It is fixed: [a damaged store becomes a restored device](../rescuing-a-store.md). The rest tells of the time before.

It is what the fix of [phone-190](phone-190-kill-and-a-damaged-log.md) leaves, and takes three faults at once: a disk with no room for a second copy of the log, a kill while the log is copied, and damage to the log.

**Why the write goes on.** Confirming is how a full phone makes room, and it is a write. To refuse it would stop such a phone for good. To count the twin in the room for bundles would cut the largest that fits from 44% of the free space to 29%, and other programs could still take that room.

**Tried.** The twin was counted in the room for bundles, and no log was copied without one. Three of nine scenes of small disks then failed: a full disk's inbox could not be confirmed, at the first time or the second, and a download never ended. That was dropped.

**Why no fix is whole.** Copying overwrites the old pages, so from its first page to its last only the log has a whole version. If the disk has room for no second one and the log is lost, neither version exists. The store can only refuse the write beforehand, as was tried, or refuse to open afterwards, which loses the device.
A twin of only those pages that had records before would need less room. It needs the log to be copied in two steps, which SQLite does not offer, and was not built.
