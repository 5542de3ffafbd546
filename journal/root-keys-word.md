# The root key signs nothing on the leader's word

## Problem

Each new signing key's card named the nodes, and `rotate-key` took that list from `status`. A relay believes such a card over any chain, and drops the [floors](floors.md) of the steps that it had walked.
So a seized leader could name nodes of its own, and then hide a committed revocation. Operators rotate the key just when they suspect a node. A stand-in leader (`commands/root_key.rs`) got its digest on all four cards that two commands made.

## The list of nodes

| option | |
| --- | --- |
| Sign the list in `admin.toml` | That looks like the operator's own knowledge, and is not: `replace` and `list --save` write there whatever the leader answers. A file that is out of date would also stop an urgent retirement |
| Have the command walk the chain | A seized leader gets its own nodes voted in by a true chain. The card would still drop the floors that bind them |
| Have the operator type the keys | They would be copied from `authority list` |
| **Name no nodes, unless `--vouch-for` gives the three folders** | Chosen. Only a broken chain needs the root key's word. Copies of the folders lie with the root key already, and no node can write to them |

The cost: a rotation no longer cuts the chain short. A new relay walks it from the genesis, so the keys of two replaced nodes and a signing key in force still fool one that has had no placement. And an upgraded network has no card that names nodes until `--vouch-for` is used.

## The other uses of the root key

| use | what the leader said | outcome |
| --- | --- | --- |
| A new key's epoch | `status.signer` and `oldest_signer` | The same kind of leak. The stand-in said 5,000 and got key 5,001, which can retire every true key. Past 65,535 the note cannot be read, and `--newest-key` ends at 200. An epoch now counts if the note knows it, or `status` shows its card |
| The retry after a refusal | The same | It refused each key and showed its card, and got the next, without end. A retry now needs the card of another key. `resume` makes one key at most before it asks |
| `--accept-lost-revocations` | `revocation_lost` | The operator must ask for it. A seized leader can make that problem up, so the manual says to use it only after a rollback of one's own. `resume` never does it by itself |
| A write-off's order | The relays' ids | Left. Only the leader reads the order, and a seized one needs none |
| TLS, and decrypting a backup | Nothing | |

## Four commands that said too much

| what was wrong | options | chosen |
| --- | --- | --- |
| `resume` said *open* while a lost revocation kept all leases back | Accept the loss for the operator, which a seized leader could then ask for. Or exit with 0 only once `status` shows deliveries | The second. It exits with 3, and gives the next step |
| `restore` emptied all three nodes, and exited with 0, if none could decrypt the backup | Always refuse a node that is no reader, which breaks "restore on all three" after one replacement. Or compare the backup's readers with `members.toml` | The second. A folder from before its node joined still lists its predecessor, so it needs two readers. Older copies were still emptied in vain, and no folder can know better. But the nodes go on from the newest state anyway, so a node that is no reader now keeps its data. The comparison only chooses the exit code |
| `backup` saved a 0.4.0 leader's plaintext | Encrypt in the command, which gives a file that the running release cannot restore. Or refuse, as the admin API did | The second, in the one list of requests that an old leader misreads |
| A later `--since` passed for the repeat of a held-up revocation, and opened deliveries to what lay between | Let a length count as the same length. But `2h`, ten minutes later, does miss ten minutes. Or put the second into the mark's id | The second. `--clocks-were-right` narrows too, and has a bit |

**`--accept-lost-revocations` had never worked.** Its first test on real processes hung. The command made a plain key first, whose audit entry relays confirm only once they have a lease. The logic's test had passed, since its stand-in relays confirm without one.
The card now comes first, past every epoch in the note, so that it also covers floors under lost keys. Our first try made a key for each lost epoch, and would have hung in the same way.
