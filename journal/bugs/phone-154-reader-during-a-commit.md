# phone-154: a `send` fails with its bundle queued

Ended by [a commit that outwaits the reader](../writes-leave-the-log.md#a-reader-that-comes-during-the-commit).

**Found by** a reviewer of [writes that leave the log](../writes-leave-the-log.md).

**How it shows.** Another process begins to read `device.db` while a commit syncs the log, and stays for 10 s. The call fails with `io`, and says that the write may or may not last. It does last, so a retry without an idempotency key or a ticket sends a second bundle.

**Cause.** The commit asks for readers before it begins. A later one reads the file's old pages, so the log cannot be moved there.

**Test.** The scene `test_a_reader_that_comes_during_a_commit_does_not_fail_it`.
