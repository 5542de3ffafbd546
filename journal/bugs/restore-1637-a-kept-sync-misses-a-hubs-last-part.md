# restore-1637: after a restore, a kept sync did not hold the rest of a hub's leaving

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420002426. It is what [restore-1524](restore-1524-a-restore-loses-the-rest-of-a-hubs-leaving.md) was to prevent.

**How it showed.** A limited key's sync takes a hub off the roster. The relays have the leaving and its first parts when the authority is restored, and the command leaves its request with the next leader. That request holds nothing. Tending repeats the leaving, and a lease goes out before the next entry has closed the hub's last edge. Until then, the relays hand over what the hub has sent on that explicit edge. The repeat does wait for that entry's commit.

**Cause.** The restore lost the hub's card, so it leaves no remainder, and tending's entry makes one. A kept request counted remainders once, before its dry run (`add_remainders`). If tending's entry was applied between the two, neither found the edge.

**Fix.** A kept request counts the remainders after its dry run too. Only the leader's preview changes, and no entry is applied differently.

**Test.** `a_kept_sync_holds_the_edges_that_tending_leaves_to_a_remainder_during_its_dry_run` plays that seed, which fails without the fix.
