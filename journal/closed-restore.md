# A restore is one closed step

Since 0.7.0, [an authority that is restored from a backup waits for an operator](kept-requests.md) before it delivers, where below it opens by itself.

## Problem

Of 26 traced bugs, 14 were restores, 8 of them crossed with keys. The leader opened after hearing half of the relays, so a second history could arrive at any later
moment, and each kind of object had its own rule for merging it.

Seed 900007569 on 57b9190 showed how two revocations got one number. A relay saved the second one and counted towards its commit, but the authority was restored 7 ms later,
before that relay had a lease. The next hearing ranked lists by their checkpoints, and this relay's was as old as that of the relays with the rival list.

## The design

A log that came from a backup, or that a relay proves old with a signed object, is closed. It opens when every relay has answered and it has the newest key's secret,
or on the root key's word, under a key that retires all others. `leader/restore.rs` has the steps.

It differs from the first plan in five places.

| first plan | built | why |
| --- | --- | --- |
| Counters jump, and a majority saves the jump before use | They go on from the time, as before | A rollback that no heard relay can show looks like an election, so every election would need the jump, and a majority where half is enough today. `GivenNumbers` stays for the same reason |
| The secret is sent only once most relays have the card | Both are logged, and the leader switches later | A card without its secret cannot be told from a lost rotation. A command that died between the two steps would have closed the next leader |
| Adopt once, when all are heard | Fix the keys and the order at half, and take the rest as it comes | An operator can then revoke by name, with a number, while a relay is down. Cards and grants merge in any order, since nothing else changes them meanwhile |
| Half of the relays that the log knew must be heard | The same, but the folder notes the latest placement | Otherwise a backup from before the relays were replaced needed an operator with every relay in reach |
| `Misled` goes | It stays, for an empty log in an old folder | Such a log knows no relay, and a thief with a retired key says what true relays would. The other cure was to need the root key after every wipe |

A bare number in a Hello closes nothing, so each complete feed now carries a signed mark of its number. Without it a join, whose card only three relays hold, could be lost unseen.

## A revocation's number

| option | |
| --- | --- |
| Put the reign into each revocation, and rank by the last, as Raft does | An adopted entry would need a new payload, which forks every relay's list |
| Where lists disagree, give the number to neither | Needs no ranking, but moves committed numbers, and loses the order of a suspension and its resumption |
| **Rank by checkpoint, and count a relay only with a saved checkpoint of the reign** | Chosen. It costs one fsync for each new lease link |

## The model

`crates/authority/tests/restores` has three relays, a key and its successors, two restores to any backup, and an operator who may resume. No state loses anything:

| what may happen besides two restores | states |
| --- | --- |
| Two revocations | 763,737 |
| A confirmed card | 152,012 |
| A revocation and a retirement | 4,256,880 |
| A card, a retirement and a thief with the old key | 56,976,727 |

Each of 12 safeguards, taken out alone, gives a loss. All four together did not fit in memory, nor did two revocations with a retirement. The model has no placements, wiped relays or twin keys.

It found two faults in the design on paper, before any code:

- We had meant to commit nothing while a key is announced. But relays could save a checkpoint under the old key, the leader switch and commit, and a lost log's checkpoint under the new key then outranked theirs.
  A new leader now gives no lease until its announced key is in use.
- Comparing the log's list only with the best relay's missed a longer list under the same checkpoint. The log's list is now one among the others.

## Clearances

A restore can lose a clearance for which the authority was the second zone. We wanted no doubt at all, and found none of these good enough:

| option | |
| --- | --- |
| Have most relays save such a clearance first | Exact, but the last of three relays would then release nothing |
| Infer from the other custodians that the third was never alone | They cannot tell its death from a cut, once the authority is down too |
| **Each boot gives its own back** | Chosen. Doubt is left only for a partition whose custodian restarted or moved between the backup and the opening |

So two losses at once, of the authority's disks and of the only relay that saw anything newer, can still give a false *never handed*.

## Not built: checkpoints that need two nodes' keys

It was [built later](countersigned-leases.md).

A relay that hears of no retirement still believes the old key. The proposed cure was a checkpoint that also needs two of the three nodes' own keys, to be built if it costs under a millisecond and lets other code go.
This was decided from the code, and nothing was built or timed.

| how a follower would sign | cost to a checkpoint |
| --- | --- |
| The whole checkpoint | Its content is known only once the entry is applied, so that is a second round trip between zones, which is over a millisecond between regions |
| Only the nonces' root, in its answer to the append | Two signatures and two checks, of about 30 µs each, and 128 bytes. But openraft's append would have to carry our own answer |

So the second form would pass on time. It fails on code, since it guards only a relay's lease:

| what might go | why it stays |
| --- | --- |
| Retirements in `Hello`, and between peers | An uninformed relay would still take forged revocations, cards and placements, and an uninformed phone forged cards |
| `Misled`, `Belief` and the vouching of lists | A restored log judges what relays hold, which bears the signing key alone |
| Signing everything anew before a retirement | The same |
| `retired.toml` | The same, for an empty log |

It would add a signed list of nodes with its own rule of succession, and a step with the root key for every restore onto new machines. The limit stays in the manual.

## What it cost

The authority did not shrink. `recovery.rs`, `hearing/staff.rs`, the guess from `epoch + 2` and the resumptions' digests left the live code, and three of four waits for relays became one.
But `resume`, the proof of an old log, giving up an uncommitted tail and the replay of released logs are new.

A later look at the three leftovers, by reading, found that each still has a case that nothing else covers:

| part | its case | tested by |
| --- | --- | --- |
| `Misled` | Without it, the next key signs a thief's forgeries as the authority's own | `an_empty_log_that_believed_a_retired_key…`, and the two `…finds_out` tests |
| Two keys of one epoch | A card that reached a minority is lost unseen, and the next rotation takes its epoch | `a_relay_that_has_the_key_of_a_lost_rotation…` |
| `GivenNumbers` | A phone has seen a number that no relay saved, as in [seed 717007102](ranks-and-outages.md#orders-that-were-given-up-as-not-a-member). Ranks order only what relays hold | `a_device_whose_number_is_from_a_lost_log…` |

`Reign` went from 20 fields that any command could write to 8, of which commands reach two, the log and the tending of rules. `opening/` and `timekeeping.rs` keep their own state, and `diagnosis/` lies below `admin/`.
The traces of 120 seeds, 28 of them with a restore, were the same before and after. The split made the crate longer, not shorter.

## What a restore can leave, as of 0.5.0

A relay that has restarted may be on an old disk. So `resume` and `rotate-key` go on without a relay only if half of all relays, and the other custodians of its partitions, have kept running since before the restore.

- A revocation that you make meanwhile can get a later number before it is committed.
- A revocation that the backup does not know as committed shows as pending until the authority opens. Relays that have it still enforce it.
- What was pending before the restore may be lost, or come back under a later number. Repeat it. Orders to or from someone whose joining was lost end as `not_member` or `unknown`. If a recipient has come to be in over 64 missions, what an outsider wrote to one of them before the restore waits until both ends are members, or it expires.
- If a hold was committed, its edges stay held even where the change behind it is lost. So does a mission's end stay in force. Setting the mission's `--talk` again, or granting an edge, reopens them.

In `crates/authority-node`, the placement is the signed record of who the nodes are: `membership.rs` keeps the newest, and `inquiry.rs` asks relays for it.
`histories.rs` decides which log or backup the nodes go on from, by checkpoints, since Raft's terms mean nothing across a restore.
