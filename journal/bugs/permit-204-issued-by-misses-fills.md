# permit-204: `--issued-by` left a thief's fill, zone or returned leaver in force

**Found by** an independent tester of the operator's tools.

**How it showed.** The command said *committed*, and outsiders went on getting a closed mission's orders.

**Cause.** Fills and zones had no author, and a suspended membership counted as being in a mission.

**Fix.** Cards name both authors. A revocation sets `--members named`, takes the zone away, and puts back the exceptions that the key had lifted. A suspension suspends the memberships that follow. Since `--talk` ends a rule's suspension, a filled mission then needs `--members` too.
Reading for the same mistake found one more: a name that the thief had invited kept its filled missions for its next phone.

**Tests.** `test_issued_by_leaves_a_thiefs_members_all.py`, `test_issued_by_misses_a_thiefs_change_of_zone.py`, `test_suspend_issued_by_lets_a_leaver_collect_fleet_orders.py`, `permissions::widenings`.

[One kind of membership](../filled-missions.md) has the options and the cost.
