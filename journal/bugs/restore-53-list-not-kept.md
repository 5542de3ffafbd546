# restore-53: a list with a title or a second column was not kept through a hearing

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent tester of the operator's tools.

**How it showed.** Two relays of three were down under a new leader. `revoke --file lost.csv --yes` exited with 3, the relays came back, and the listed phone collected. A list of bare names was kept.

**Cause.** The command first asks which of a line's readings are names. The leader held that question until the hearing was over, so the revocation was never sent.

**Fix.** A leader that waits for relays answers those questions from its log. `device list` still waits, since an old log would give wrong states.

**Test.** The scene `test_an_ordinary_list_is_kept_through_the_hearing`.

**Cost.** A key that was revoked after the backup can list the backup's devices during the hearing, as it could when the backup was taken. The list is read by the names that the log has.
A key that is newer than the backup gets no answer, and is told that nothing is logged: it must give bare names.
