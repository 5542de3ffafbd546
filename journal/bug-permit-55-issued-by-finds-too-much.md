# permit-55: `suspend --issued-by` may find something where there is nothing (open)

**Found by** [the model](model-of-overlaps.md), in seed 353824. It has not been shown on real processes.

**How it shows.** Since the given time, the key has only suspended, and released a revoked phone's mail up to a time before any was sent. After a restore, `suspend --issued-by --since` succeeds, and the model refuses it for selecting nothing.

**Tried.** Nothing yet. It is not known what the authority selects, or which of the two is wrong.

**Test.** `the_model_agrees_that_a_key_has_issued_nothing_after_a_restore` is expected to fail.

Seed 356512 ends the same way without a restore, and may have the same cause.
