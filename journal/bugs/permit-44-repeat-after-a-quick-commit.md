# A repeated replacement revoked the new phone if the first had committed quickly

**Found by** an independent tester of the operator's tools, with `--timeout 1`. It is a case of permit-12 that its fix had missed.

**Cause.** That fix assumed that a commit within a second had been answered. But the answer waits a second more, and for two custodians, so the command could still exit with 3.

**Fix.** A caller's own replacement of the last ten minutes also counts if nobody has been told of its commit. The invite may have been printed all the same, so the repeat makes a new one, and a phone that has joined takes `--again`.

**Test.** `test_a_repeated_replacement_revokes_nothing_after_a_quick_commit`.

**Limit.** Only the leader of that moment knows who was told. After an election, such a repeat revokes a phone that nobody was invited to.

**A test had the same assumption.** `a_preview_tells_of_a_replacement_that_may_be_repeated` demanded that a quick replacement counts for nothing at once. It now demands that as soon as the commit has been reported.
