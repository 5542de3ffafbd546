# phone-400: a queued order was lost though the log's twin was whole

**Found by** an independent reviewer of phone-202's fix, which caused it. Rank 2.

**How it showed.** A reader kept a commit in the log, the gateway answered `queued`, and was killed. One block of the log then became bad for good. The next start lost the order, and said nothing.

**Cause.** The twin was only written into the log's own file. Where the disk refused that, the start dropped the log, as if nothing in it had been confirmed.

**Fix.** A new file with the twin's frames takes the log's name before the old one is erased.

**Test.** `test_whole_twin_of_a_lost_log_is_erased.py`.

**Cost.** None measured. A log with no readable salt left, or one that was deleted, was not restored until [phone-190](phone-190-kill-and-a-damaged-log.md).
