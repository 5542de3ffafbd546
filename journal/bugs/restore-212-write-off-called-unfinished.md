# restore-212: a write-off that was done exited with 3

**Found by** an independent tester who followed earlier testers' leads.

**How it showed.** `relay write-off --root-key` took effect, waited out its timeout and blamed the leader, if the time or the signing key was missing too. The manual also denied that a pending revocation by name is carried out in a restore.

**Cause.** Its answer waited until most relays had saved it, and such a leader feeds none.

**Fix.** While deliveries are closed, it waits for relays only as long as they usually take. The manual has the exception.

**Test.** `test_write_off_that_is_done_is_called_unfinished.py`.

**Cost.** Another restore before deliveries start forgets such a write-off, and `status` then asks for it again.

**Review.** Only read. No find.
