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
