# custody-71: a disk that suddenly turns slow is taken for hung (open)

**Found by** a reviewer of the fix for custody-60, which has caused it.

**How it shows.** While 24 phones drain, reads go from fast to 300 ms each. One or two relays of three turn phones and peers away for 6 to 24 s, and then recover. Nothing is lost.

**Cause.** The relay goes by its oldest read, which waits in a window that grew while the disk was fast.

**No fix has been tried.** The reviewer's, to withdraw only if no read at all has finished for 10 s, was dropped on paper: a dead volume still answers from the page cache, and custody-60 would be back. A read's time should count from when a thread takes it up.

**Test.** The heavy scene `test_a_disk_that_turns_slow_is_not_taken_for_hung` is expected to fail. It rests on timing: the reviewer's version showed the bug in 2 of 2 runs, and this one did not in its only run.
