# phone-630: a deleted log made a process that stayed open spin for ever

**Found by** the reviewer of [phone-190](phone-190-kill-and-a-damaged-log.md), whose fix caused it. Rank 2.

**How it showed.** `send` is killed while it copies its log, and `device.db-wal` is deleted. `recv --follow`, which has the folder open, then used a whole core and did nothing, in five of five runs.

**Cause.** The twin made a new file of that name, while SQLite still had the deleted one. The call waited for the new file to be emptied, and looked for removed files only afterwards.

**Fix.** It looks first, and so says at once that the log was removed. The wait has a limit too.

**Test.** `a_process_that_stays_open_says_that_a_log_with_a_twin_was_removed`.

**Cost.** Each transaction looks at its files once more. It was not timed.

**Review.** On real programs, `send` was killed at its first and at its second write to `device.db`, beside `recv --follow`, and the log was deleted. `recv` stayed idle, and the next `send` went.
