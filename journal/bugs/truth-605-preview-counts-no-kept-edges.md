# truth-605: a preview counted fewer kept edges than the change

**Found by** an independent tester of the operator's tools.

**How it showed.** A preview said `kept: 0`, and the change said more. The tester left no steps. We got it by naming a device that had left already.

**Cause.** The preview counted over the devices that change, and the change over all that are named. The change also took the difference off `ended`, which was then too low.

**Fix.** A forecast counts the kept edges of all that are named.

**Test.** `a_preview_counts_the_kept_edges_of_those_who_have_left_already`.

**Review.** Only read. Nothing was found.
