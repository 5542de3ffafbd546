# phone-121: damage to the log loses a killed application's last second

Ended by [writes that leave the log](../writes-leave-the-log.md).

**Found** while fixing [phone-120](phone-120-one-bit-in-the-log.md), of which it is the rest.

**How it shows.** An application is killed within a second of a write, and the disk changes `device.db-wal` before the next start. What it wrote in that second is gone, with no word.

**Why it stays.** Damage to the last commit looks exactly like a commit that a power cut has torn, which must be dropped. Only a second copy, synced before `send` returns, could tell the two apart, and that would double every commit's syncs. It was not built.

**Test.** The scene `test_nor_a_report_that_was_queued_in_the_last_second` is expected to fail.
