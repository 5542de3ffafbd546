# truth-300: a repeated replacement's report leaves the stolen phone out

**Found by** an independent tester of the core. Rank 2.

**How it showed.** The authority went down in the second between a replacement's commit and its answer, and the command exited with 3. Its repeat replaced the unused invite, with no hint of the first try. The report of the number that it printed said that the name had collected nothing, though the thief had read an order. Only the earlier number in `revocation list` is for the stolen phone.

**Cause.** `slow_replacement` knows of a quick, unanswered replacement only by `unreported_replacements`, which is in the leader's memory.

**Fix.** A replacement that the same key made under an earlier leader counts as perhaps unheard, until its invite is used.

**Tests.** The scene marked truth-300.

**Review.** A reviewer read the fix, and tried nothing new.
