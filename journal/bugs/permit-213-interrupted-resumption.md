# permit-213: an interrupted resumption left edges held

**Found by** an independent tester of permissions. Rank 2.

**How it showed.** After a restore, `resume --issued-by` of a large mission's rule lost its leader. It said *committed*, and most edges stayed held.

**Cause.** A hold that a restore brings back reopens only for a later permit. The log remembered that of rules which a job had set, and not of those which it had resumed.

**Fix.** It remembers both. Entries of 0.5.0 replay as they did.

**Test.** `test_interrupted_resumption_leaves_edges_held.py`.

**Review.** A reviewer read the fix, and tried nothing new.
