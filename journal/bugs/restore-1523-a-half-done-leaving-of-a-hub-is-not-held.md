# restore-1523: a hub's leaving that an outage has interrupted holds nothing (open)

**Found by** reading, in a review of [hubs](../hubs-in-parts.md). No test has tried it.

**How it shows.** The authority fails after the first entry of a hub's leaving, and the command has its request kept. The next leader's dry run finds the hub out of the mission, so it holds nothing, and gives leases while it works the remainder off. The mission's orders are stopped. Mail by name passes on each edge until its part comes.

If a restore has lost the remainder, tending closes those edges, and a repeat of the command does not wait for that.

**What would end it.** A dry run that counts a named hub's remainder among its losses.
