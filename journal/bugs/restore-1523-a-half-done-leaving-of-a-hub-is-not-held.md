# restore-1523: a hub's leaving that an outage had interrupted held nothing

**Found by** reading, in a review of [hubs](../hubs-in-parts.md). No release had it.

**How it showed.** The authority failed after the first entry of a hub's leaving, and the command had its request kept. The next leader's dry run found the hub out of the mission, so it held nothing, and gave leases while it worked the remainder off. Mail by name passed on each edge until its part came.

**Fix.** The first look at a kept request about missions counts the edges that remainders have yet to close. The hold ends with the last part, as since [permit-1520](permit-1520-a-hubs-hold-ends-before-its-last-part.md). They are counted apart from the dry run, where a roster's guard would take them for damage.

A restore that loses the remainder is [restore-1524](restore-1524-a-restore-loses-the-rest-of-a-hubs-leaving.md).

**Test.** `a_kept_request_holds_the_edges_that_its_interrupted_first_try_has_left_open`.
