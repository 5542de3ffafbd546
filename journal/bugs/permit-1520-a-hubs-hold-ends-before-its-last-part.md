# permit-1520: the hold for a hub's leaving ended before its edges were closed

**Found by** reading, in a review of [hubs](../hubs-in-parts.md). No release had it.

**How it showed.** A hub's leaving was held up, and was then carried out. After its first entry a dry run found nothing left to do, so the leader ended the hold. Relays then handed the leaver the reports that had waited on each edge whose part had not yet come.

**Fix.** The leader ends no hold by itself while the state has a remainder, and looks again once it has none. An unrelated hold can last that much longer, unless its command is repeated.

**Test.** `a_hold_lasts_until_the_last_part_of_the_change_that_it_stood_for`.
