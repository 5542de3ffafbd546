# file-33: a release just behind a discard says *committed*

Rank 2. **Found by** an independent reviewer of [file-3](file-3-discard-destroys-a-released-file.md).

**How it shows.** A release begins while a discard waits for the custodians' count. Both exit with 0, the release says what it frees, and the mail is gone. In the other order the discard is refused, as it should be.

**Cause.** `count_and_log` looks again for a release after a discard's count, but not for a discard after a release's.

**Fix.** A discard takes the lane that a release takes, so each sees all of the other. The second look is gone.

**Not chosen.** A second look for the release too. Either misses what is on its way through the log.

**Test.** `test_release_behind_a_discard_says_committed.py`.

**Cost.** A discard waits for a job that changes members.

**Review.** A reviewer read the fix, and tried nothing new.
