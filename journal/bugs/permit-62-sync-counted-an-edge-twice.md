# permit-62: `grant sync` counted one edge twice

**Found by** reading. It was shown on the authority's logic.

**How it showed.** A file listed a withdrawn edge again, for less long than before. The preview and the answer called it both *granted again* and *shortened*, and listed it twice.

**Cause.** Rows and existing grants are counted in two passes, and the second took only *unchanged* rows out of the first's count.

**Fix.** Such an edge counts as granted again, with its row's end. What the sync does is the same.

**Test.** `a_sync_counts_an_edge_once_that_it_grants_again_for_less_long`.
