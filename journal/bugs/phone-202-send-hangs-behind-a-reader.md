# phone-202: `send` waited without end behind a reader of its store

**Found by** a reviewer of loosened tests, and an independent tester of standbys.

**How it showed.** A backup or a monitor began to read `device.db` during a commit, and stayed. `send --timeout 3s` still ran after 40 s. The scene of phone-154 had been changed so that its reader left.

**Cause.** Such a reader keeps the commit in SQLite's log. It cannot be taken back, and one bad bit of the log would lose it, so [the design](../writes-leave-the-log.md) had no true answer and waited.

**Fix.** After a second the call writes and syncs a second copy of the log, and succeeds. Whoever next opens the store or moves the log first mends it from that twin. A twin is applied only to a log with its salt, so one that a power cut brings back does no harm. The next transaction erases it, and so does a wipe.

**Test.** `test_send_hangs_behind_a_reader_of_its_store.py`, and a test in `log.rs` that loses each block in turn. In phone-154's scene the reader stays again.

**Considered and dropped.** Holding all read locks through the commit needs no copy, but a frozen writer would then stop every reader.

**Cost.** One more write and two syncs, only in that case. If the disk has no room for the twin, or another writer holds the lock for 10 s without moving the log, the call says that the write may or may not last.

**Review.** On real processes, a commit behind a reader outlasted a kill and a bad block of the log that a write mends. One that is bad for good lost it: phone-400. phone-154's scene is stricter than before.
