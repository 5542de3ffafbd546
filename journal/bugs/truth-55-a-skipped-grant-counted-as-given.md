# truth-55: the simulator counted a skipped grant as given

**Found by** the simulator, in seed 53018968, one of two failures in 20,000.

**How it showed.** An edge was revoked and granted again. Three seconds later its sender queued a bundle, and gave it up as *withheld*.

**Cause.** The product was right. Both ends left their mission while the grant was under way, so the authority skipped the row and said so. The simulated operator ignored that, and recorded a grant.

**Fix.** The simulated operator now repeats such a request, as a real one would. No check has changed.

**Test.** `the_operator_repeats_a_grant_that_a_leaving_has_overtaken`, which plays the scene `overtaken-grant`.
