# permit-201: new zones ended edges past the preview, the guard and the role

**Found by** an independent tester of the operator's tools.

**How it showed.** A sync's preview said 0, and 60 edges ended. An issuer's import did the same. A leaver who came back in another zone collected her old zone's orders.

**Cause.** A zone was a correction, logged after the moves and outside their difference.

**Fix.** A zone is part of the difference, and in a long roster goes with what is taken away. An import that ends a membership needs an admin and waits for the commit. A key for one mission moves nobody into or out of a zone's.

**Tests.** `test_change_of_zone_ends_edges_unseen.py`, `test_returning_leaver_collects_her_old_zones_orders.py`, `permissions::filled`.

[One kind of membership](../filled-missions.md) has the options and the cost.
