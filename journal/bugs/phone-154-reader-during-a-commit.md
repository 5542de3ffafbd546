# phone-154: a `send` fails with its bundle queued

**Found by** a reviewer of [writes that leave the log](../writes-leave-the-log.md).

**How it shows.** Another process begins to read `device.db` while a commit syncs the log, and stays for 10 s. The call fails with `io`, and says that the write may or may not last. It does last, so a retry without an idempotency key or a ticket sends a second bundle.

**Cause.** The commit asks for readers before it begins. A later one reads the file's old pages, so the log cannot be moved there.

**Why it stays.** Success would confirm a write that is only in the log. Holding the read locks through the commit would let a frozen writer block readers.

**Test.** The scene `test_a_reader_that_comes_during_a_commit_does_not_fail_it` is expected to fail.
