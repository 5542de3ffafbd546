# phone-190: a kill and a damaged log could leave a part of a write

**Found by** a reader of the store's code.

**How it showed.** A process is killed while SQLite copies a commit's pages from its log to `device.db`, and the disk damages the log before the next start. The store then had some of that write, whose call never returned.

**Cause.** Only the log can finish the copying. Each row has a guard of its own, and nothing ties the rows of one commit together.

**Fix.** Every log now gets the twin that only a commit behind a reader had, before its first page is copied. Three faults of that twin went with this:

| fault | now |
| --- | --- |
| A log that was deleted, or had no salt left, was not restored | The twin has checksums of what its pages held before. It applies while each sector of them is old or new, and so not to a restored backup |
| Another program's SQLite could write over a damaged log with the same salt, and the twin then wrote over that | The log is read by SQLite's own checksums. Its sound part must be a beginning of the twin |
| A process that stayed open believed the log's index, and copied damaged frames unchecked | If the index and the sound frames differ, the index is made anew |

| not taken | why |
| --- | --- |
| Parity within the log | It does not outlast the loss of the file |
| Find the torn write, and refuse the store | It loses the device |
| Mirror each write in the file layer | By the code it doubles the log's syncs, and it would be `unsafe` |

**Tests.** `a_write_is_whole_or_gone_after_a_kill_and_the_loss_of_the_log` and the four after it, in the device's rules. The first had spliced a file with no folder around it, which no kill leaves any more. It now takes the whole folder, tears pages too, and demands that the store opens with the write.

**Cost.** By the code, each commit writes its pages twice more, once as zeros, and syncs once more. The first commit after a scrub or a start has two more syncs, and so has one of over 128 KiB. None of this was timed.

**What is left** is [phone-560](phone-560-no-room-for-a-twin.md).

**Review.** `send` was killed at five points of the copying, alone and beside `recv --follow`, and the log then deleted, cut, zeroed or changed. That and a restored backup found [phone-630](phone-630-deleted-log-spins-a-process.md), [phone-632](phone-632-twin-applied-to-an-older-backup.md) and [phone-633](phone-633-closing-copies-a-damaged-log.md). After 20 kills of `recv` in writes to the twin, no file had confirmed plaintext once the next start had run, nor after a wipe, and an encrypted store's never had any. A phone with 0 to 700 KB free collected all its mail. The changed test demands more than the old one, which stands as phone-560's.
