# phone-633: a process that stayed open copied a damaged log over the store

**Found by** the reviewer of [phone-190](phone-190-kill-and-a-damaged-log.md), as what its fix left. Rank 2.

**How it showed.** `send` is killed after its commit, while `recv --follow` has the folder open, and the disk zeroes `device.db-wal`. `recv` ended with an error, and the next command said `file is not a database`.
On the real programs it showed only with [phone-632](phone-632-twin-applied-to-an-older-backup.md)'s fix, which sets such a twin aside. In the test it takes a log that has no twin yet.

**Cause.** The log's index was made anew inside a transaction, and none can begin if the first page comes from the damaged log. The process then closed the store, and SQLite's last connection copies the log as the index lists it, unchecked.

**Fix.** The index is made anew also if no transaction can begin, and also if the log was cut to nothing. Closing empties the log by the checked way, with a twin. If that fails, the log stays for the next start.

**Test.** `a_log_that_is_zeroed_or_cut_is_copied_neither_by_the_next_call_nor_by_closing`. Only its first case, a zeroed log with no twin that is closed, was seen to fail.

**Cost.** One more read of the index in each transaction. A call that only reads can still fail with `damaged` until the next write or start.

**Review.** On real programs, `send` was killed at its first and at its second write to `device.db`, beside `recv --follow`. The log was zeroed or cut, and `recv` was ended. The store opened each time, with all earlier mail, and with the killed write whole or gone.
