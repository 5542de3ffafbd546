# restore-162: a stolen key in force forges placements and grants

**Fixed for placements,** which [the nodes now sign](../floors.md). **Open for grants and cards.** Found by reading [leases that most nodes sign](../countersigned-leases.md), and shown on the logic.

**Cause.** Only nonces and the list of nodes are countersigned. With the key and a seized relay, or a replaced node that some relay still dials, a thief gives relays a placement that makes his relay a custodian. They keep their true leases, and copy sealed bundles to it.
The key alone is not enough: we tried a forged card on a fresh relay, and it collected nothing.

**What would end it.** The nodes would sign each placement, and a restored log would have to keep those signatures. Until then, retire the key.

**Test:** `a_placement_that_only_a_stolen_key_in_force_has_signed_is_refused`.
