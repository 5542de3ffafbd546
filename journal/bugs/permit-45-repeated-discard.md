# A repeated `quarantine discard` exited with 1, and did not wait for the first

**Found by** an independent tester of the operator's tools.

**Cause.** The first attempt had marked the edges as discarded, so the repeat found no quarantined edge.

**Fix.** With nothing left to discard, a pending discard of those devices' mail is the answer, and the command waits for its commit. After the commit, a repeat still says that there is no such edge.

**Test.** `test_a_repeated_discard_waits_for_the_first`. **Cost.** None.
