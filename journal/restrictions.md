# A restriction outlives everything but its own undoing

In 0.1.0 an operator could suspend an edge, replace one of its phones, let the nightly import run, and find the edge open.
No step was wrong by itself. Operators speak of *names*, and relays know *ids*: each command turned one into the other in
its own way, and each way missed something. Three rows of [faults](faults.md) showed this, and reading for the cause found more:

| commands | what 0.1.0 did |
| --- | --- |
| Replace a sender, release its quarantine, suspend or revoke the edge | Named only the newest grant, so the old phone's bundles were delivered |
| Revoke a phone, `grant sync` without its edges, replace it | Brought the edges back. The runbook said so, which cured nothing |
| Replace a phone, and at the same moment restrict one of its edges | Named the old grant, and said *committed* |
| Restore, and then replace a phone | Took the grant that relays had happened to give back last for the edge's newest |
| Revoke a mission while its import is being issued | Missed the rest of the import |
| Repeat a `resume` that a restore had renumbered | Said *committed*, and lifted nothing |

Now an edge runs between two names, and `directory/edges.rs` alone says what state it is in and which grants it has in force.
Its latest grant is the one that ended last, by revocation number, which a restore keeps.

## A suspended edge and a new phone

Only the chosen option was built.

| option | why not |
| --- | --- |
| Make the new grant, and suspend it in the same log entry | Grants and revocations reach a relay on different links. One with the grant and a lease from just before is open for up to 7 s |
| Have the grant say which revocation the gate must have seen | Sound, but adds a field and a rule to the gate for one rare case |
| Refuse an import that lists the edge | One suspension would stop every nightly import |
| **Make no grant until the edge is resumed** | Chosen. No relay can open what does not exist. An import renews the old grant, and `resume` passes it on |

The price is that a sender is refused meanwhile, where on other suspended edges its bundle waits in the outbox.

A *device's* suspension stays with that phone, and does not pass to its replacement. Suspending a mislaid phone and then
replacing it is the usual order, and the doubt was about the phone.

## Which phone a release means

`--before` is the last moment at which a phone was surely with its owner, so it vouches for one phone. Our first thought was
"the last one revoked". That still frees the first thief if the second phone is only suspended so far. Then "the one that was
invited last before that time": but a new invite moves that date, and 0.1.0's cards lose it in a restore. Revocations carry
signed times, so a release takes the first phone that was not yet revoked at that time, or else the present one.

## A sync and revoked phones

A sync now withdraws their unlisted edges too. At first that purged their quarantine. Such an edge is now suspended, and revoked once that is
discarded. If the name has a new phone with a live grant, the edge is still revoked with all that is on it. In 0.1.0 a file could not list a revoked
phone at all, so a sync now takes such a row to mean "keep it". Marking the edge in the authority alone would have spared the
quarantine, but relays would not witness the mark, and a restore would lift it.

## Previews

A preview returns a hash of the ids that it selected, and the confirmation carries it. Sending the ids back would take up to
32 MB, and a note in the leader's memory would not outlast the leader. For `resume` the hash also covers each suspension's number.

## The model

`authority/tests/logic/model` plays 60 commands a seed on the real authority and on rules that know only names, phones and
bundles. After each command it sends on every edge that a real gate admits, and asks each custodian's gate about every bundle so
far. It also compares which commands are refused, and until when each edge is open.

It passed at once, which proved little, so we took fixes out one at a time. With one mix of commands for all seeds it hardly
noticed. Giving each seed two to five names, its own weights, and mostly operators who have the role made it keener where it was dullest:

| fix taken out | one mix: of 100 seeds | own mixes: of 200 (the quick batch) |
| --- | --- | --- |
| None | 0 | 0 |
| A3: a release frees every phone of the name | 1 | 14 |
| A4: a restore loses missions, and selectors say nothing | 80 | 103 |
| A5: an import grants a suspended edge anew | 2 | 15 |
| A6: an issuer may regrant | 4 | 29 |
| C12: a revoked phone may be named in a `resume` | 9 | 23 |
| An edge's restriction names only its latest grant | 0 | 8 |
| A sync passes over revoked phones | 1 | 8 |
| The latest grant is the last to be stored | 6 | 42 |

A3 and A5 show as leaks. A4 shows sooner, as a wrong answer or a wrong set of open edges once a command names a mission.

With every fix in, seeds 0 to 20,000 agreed at `732f177`, in 258 s on ten threads of a busy machine:
`POSTERN_MODEL_SEEDS=0..20000 cargo test -p postern-authority --test logic model`.

It plays one command at a time, with every relay in reach and no lapse of a grant. `logic/restrictions.rs` has the overlaps,
and the simulator the failures.
