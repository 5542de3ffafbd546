# file-33: a release just behind a discard says *committed*

Open, rank 2. **Found by** an independent reviewer of [file-3](file-3-discard-destroys-a-released-file.md).

**How it shows.** A release begins while a discard waits for the custodians' count. Both exit with 0, the release says what it frees, and the mail is gone. In the other order the discard is refused, as it should be.

**Cause.** `count_and_log` looks again for a release after a discard's count, but not for a discard after a release's.

**What would end it.** Refuse a release whose edge has been discarded meanwhile. Not tried.

**Test.** `test_release_behind_a_discard_says_committed.py`.
