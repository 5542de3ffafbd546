# restore-840: a keyed leaving behind a held-up roster could not be repeated

**Found by** an independent reviewer of the fix of [http-694](http-694-unanswered-change-is-not-noted.md), which caused it. Rank 2, and never released.

**How it showed.** A roster is held up in a blackout. A keyed leaving, or a newer roster, is logged behind it and gets 503. The older roster's repeat puts the phone back. The leaving's repeat then got 409, and deliveries stayed closed.

**Cause.** The older roster's repeat passed for a later change, though it was asked for first.

**Fix.** A try behind a held-up list notes no progress. The try that has the last word does.

**Cost.** If an operator gives such a leaving up, its late repeat is done again, as before http-694.

**Tests.** The scene marked restore-840 is heavy, and failed in all three ways. `a_keyed_leaving_is_done_again_after_the_list_that_it_was_told_to_follow` came with the fix.
