# restore-162: a stolen key in force forges placements and grants

**Fixed for placements,** which [the nodes now sign](../floors.md). **Open for grants and cards.** Found by reading [leases that most nodes sign](../countersigned-leases.md), and shown on the logic.

**Cause.** Only nonces and the list of nodes are countersigned. With the key and a seized relay, or a replaced node that some relay still dials, a thief gives relays a placement that makes his relay a custodian. They keep their true leases, and copy sealed bundles to it.
The key alone is not enough: we tried a forged card on a fresh relay, and it collected nothing.

**What is left.** A seized relay with the key can still give forged grants and cards to phones, and to peers in a merge. A merge now brings only those of its own partition, and unknown senders' cards (`repair/papers.rs`), so he cannot collect from a peer's other partitions.

**Tried, and not kept.** A merge that brings no card of the relay's own partitions, so that only the feed does. Of the relay's tests, only the one for what a merge may bring and the expected failure below changed their outcome.
But a merge could then end before the cards that its receipts are checked by, and we did not show that this is safe. It also leaves the forged grants, and the cards that phones are given.

**What would end it.** The nodes would sign the directory, and phones would check that. Until then, retire the key.

**Tests:** `a_placement_that_only_a_stolen_key_in_force_has_signed_is_refused`, `a_peer_brings_no_paper_for_the_mail_of_another_partition`. `a_card_that_a_seized_peer_has_forged_with_a_key_in_force_collects_nothing` is expected to fail: a relay that refills from the seized one takes its card.
