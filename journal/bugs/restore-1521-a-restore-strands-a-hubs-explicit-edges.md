# restore-1521: a restore in the middle of a hub's replacement left its new phone without explicit edges

**Found by** reading, in a review of [hubs](../hubs-in-parts.md). No release had it.

**How it showed.** The authority was restored from before `device replace` of a hub, while that was passing its edges on. Relays gave back the revocation, the new card and the first parts' grants, but the remainder was only in the log. A repeat under the same id then succeeded. In the test, the new phone had 4 of 60 edges.

**Fix.** The entry that ends a restore leaves a remainder for each hub's open edges that only earlier phones have a grant for, and a repeat waits for it. It leaves out an edge that is due to be held, and one whose lost grant a revocation has ended or shortened.

**Test.** `a_restore_in_the_middle_of_a_replacement_loses_no_explicit_edge`.
