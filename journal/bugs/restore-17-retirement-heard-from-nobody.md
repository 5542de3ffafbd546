# restore-17: whoever has not heard of a retirement believes the key

**The relay's case is ended** by [leases that most nodes sign](../countersigned-leases.md). The phone's and the restored log's are stated limits.

**Found by** reviews of [retired keys](../retired-keys.md), and shown on the logic.

**How it shows.** Custodians that reach only a thief with the retired key hand mail over under his leases. A restored log whose first relays missed the retirement takes their word under that key, and asks for
a second restore when it finds out, thief or no thief. A phone keeps a revocation that was forged before the retirement.

**Why no fix is possible with these keys.** Each has a twin run in which the key is in force and the same bytes arrive.

| who | in the twin run | so |
| --- | --- | --- |
| A relay | The authority has replaced its nodes and this relay's peers, and gives leases | It must release. Asking for a second node or a peer does not help: the same key says who those are |
| A restored log | No retirement was made, and the relays that it hears have what it has lost | It must take that back. Afterwards it cannot tell their honest records from forged ones, so it must ask again |
| A phone | An operator has revoked it | It must say that wiping is safe, and the application then wipes |

The relay's case would end if the key's card expired, or if leases and lists of nodes needed two nodes' own keys. The first needs the offline root key at intervals, and stops deliveries when that is forgotten.
The second is [restore-18](restore-18-forged-list-of-nodes.md)'s design, and a new protocol between nodes. Neither was built.

**Tests,** expected to fail: `custodians_that_hear_of_a_retirement_from_nobody_release_nothing` and `a_log_that_first_hears_relays_which_missed_a_retirement_needs_no_second_restore`. The phone's case has none.
