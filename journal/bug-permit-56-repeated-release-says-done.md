# permit-56: a repeated release may say done while a revocation is pending (open)

**Found by** [the model](model-of-overlaps.md), in seed 368253. It has not been shown on real processes.

**How it shows.** After several restores, `quarantine release` is repeated while a relay is silent. It says done while a revocation has not yet committed.

**Tried.** Nothing yet. It is not known what that revocation does.

**Test.** `a_repeated_release_waits_for_all_that_is_pending` is expected to fail.
