# custody-71: a disk that suddenly turns slow is taken for hung

Ended by [timing a read from when it became the oldest](../busy-threads.md#a-slow-disk-is-not-a-hung-one).

**Found by** a reviewer of the fix for custody-60, which has caused it.

**How it shows.** While 24 phones drain, reads go from fast to 300 ms each. One or two relays of three turn phones and peers away for 6 to 24 s, and then recover. Nothing is lost.

**Cause.** The relay goes by its oldest read, which waits in a window that grew while the disk was fast.

**Tests.** `a_long_line_is_no_stall_but_one_read_that_others_pass_is`, and the heavy scene `test_a_disk_that_turns_slow_is_not_taken_for_hung`. That rests on timing: the reviewer's version showed the bug in 2 of 2 runs, and this one did not in its only run.
