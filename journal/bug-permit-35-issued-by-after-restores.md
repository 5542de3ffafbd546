# permit-35: `suspend --issued-by` may miss an edge after restores (open)

**Found by** [the model](model-of-overlaps.md), in seed 321918. It has not been shown on real processes, and it is not decided whether the model or the authority is wrong.

**How it shows.** A key extends a mission, both ends of an edge leave that, and another key's joining renews the edge. The authority is restored before and after the joining. `suspend --issued-by` for the first key then leaves the edge open, and the model suspends it.

**Tried.** Keeping a restored grant's last issuer even where its term brings nothing new. The seeds' test still failed, so that was dropped.

**Test.** `the_model_agrees_on_a_suspension_by_issuer_after_two_restores` is expected to fail.
