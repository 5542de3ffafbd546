# permit-1635: `--issued-by` suspends again what a held-up request of that key had held

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420001571. It is open.

**How it shows.** A key's `mission set` was left with the next leader, which held the mission's edges. The key repeated it, and that ended the hold. A later `suspend --issued-by` of the key suspended all six edges again under the hold's cause, though other keys had granted them. No mail passes wrongly.

**Cause.** `Resumptions` takes the end of the hold for a resumption by the key. That is meant for a request that the key has given up, but it does not tell one that was served from it.

**What to do.** Resume the edges by name. The command's preview lists what it suspends again.
