# truth-59: a grant is answered as renewed, and stays lapsed at the relays (open)

**Found by** the simulator, in seed 61006579. It has not been shown on real processes.

**How it shows.** The authority is restored twice, to a log from before an edge was granted. As it opens, it takes three requests at once: the recipient leaves a mission, the sender joins it, and the edge, which has lapsed, is renewed.
The answer says *renewed*, with the new expiry and no skipped row. Relays call the grant lapsed for good, also those that become its custodians later.

**Cause.** Not found. No revocation in that run limits or holds the grant. Still to be ruled out: that the renewal went to a twin of the grant which the sender uses, or was passed over without being counted as skipped.

**No fix has been tried, and it has no test yet.** `postern-sim --seed 61006579` prints the trace.
