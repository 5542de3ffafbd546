# restore-18: a seized relay and a key in force can name the nodes to one that has just started

**Ended** by [leases that most nodes sign](../countersigned-leases.md).

**Found by** reading the fix for [restore-2](restore-2-replacement-forgotten.md), and shown on the logic.

**Cause.** A node in doubt takes the latest placement that one of its relays shows, and the signing key is all that proves a placement.

**Counting relays does not mend it.** Say that three nodes start from old folders, one relay shows a later list, one shows the old one, and the third is down. If the first is honest, the second has only missed a replacement that
was done, and going on with the old list brings a replaced node back. If the first is seized, the list is forged. The nodes see the same in both, and could only stop until the third relay is back, which a dead zone would turn into an outage.

**The design that would.** `replace` needs the two other nodes, so both could sign the new list with their own keys, and the placement could carry the chain of such steps. One seized node could then forge none.
It changes the placement, the calls between nodes and the upgrade, since lists of release 0.3.0 have no chain. **It has not been built.**

**Test.** `a_seized_relay_and_a_key_in_force_cannot_name_the_nodes` is expected to fail.
