# restore-999: a new edge to a leaver whose leaving was held up was open for a moment

**Found by** reading, in the review of [kept requests](../kept-requests.md#review).

**How it showed.** A rule granted a new member's edge to the leaver. Relays had it at once, and the hold followed with the next look, up to 250 ms and a commit later. A joiner who had an older explicit grant to the leaver was worse off: no grant was new, so nothing ever held that edge.

**Fix.** While a request about missions is held up, the leader feeds no relay after a new grant or a change of members until it has looked at the request again, and that relay has saved the hold. An edge also counts as new if one of its ends has joined a mission since the request.

| option | why not |
| --- | --- |
| Hold the membership itself, at the relays | Relays on 0.6.0 would not know such a measure |
| Make no edge to a held mover | Ending the hold would then have to make them, and explicit grants would still pass |
| Feed only up to the number that the last look saw | It would spare other news during a long import, but a relay would never be told that its directory is current |

**Test.** `no_relay_hears_of_a_new_members_edge_to_the_leaver_before_its_hold`.
