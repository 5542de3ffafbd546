# restore-1637: after a restore, a kept sync did not hold the rest of a hub's leaving

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420002426. It is open, and is what [restore-1524](restore-1524-a-restore-loses-the-rest-of-a-hubs-leaving.md) was to prevent.

**How it shows.** A limited key's sync takes a hub off the roster. The relays have the leaving and its first parts when the authority is restored, and the command leaves its request with the next leader. That request holds nothing. Tending repeats the leaving, and a lease goes out before the next entry has closed the hub's last edge. Until then, the relays hand over what the hub has sent on that explicit edge. The repeat does wait for that entry's commit.

**The likely cause,** by reading only. The restore lost the hub's card, so it leaves no remainder, and tending's entry makes one. A kept request counts remainders once, before its dry run (`add_remainders`). If tending's entry is applied between the two, neither finds the edge.

**What to do.** Repeat the command until it says *committed*. To stop a hub at once, suspend it by name.

**A fix** would count the remainders after the dry run too.
