# permit-203: a roster without the fleet's lead ended every edge unseen

**Found by** an independent tester of the operator's tools.

**How it showed.** All 200 edges ended while the preview said 0. A key for one mission could do that, and could not undo it.

**Cause.** A roster's counts left out every edge of a filled mission, and making a leaver asked the key's scope only about explicit edges.

**Fix.** The preview counts all. The guard excuses only a leaver's own edge from a lead who stays. A key for one mission takes a filled mission's lead out of its own mission alone.

**Tests.** `test_roster_without_the_fleets_lead_ends_all_edges_unseen.py`, `test_missions_key_ends_the_whole_fleets_edges.py`.

[One kind of membership](../filled-missions.md) has the options and the cost.
