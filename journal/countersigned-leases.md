# Leases that most nodes sign

## Problem

One key proved everything, and every node and every backup had it. Whoever had one could give leases to a relay that had heard of no retirement (restore-17), and with a seized relay name the nodes to one that had just started (restore-18).
On real processes, one node's folder, a backup and the stock commands were enough to build a rival authority, from which a phone collected.

## The design

A lease also needs the own keys of most nodes, over the root of its nonces. A list of nodes needs most of the list before it, or the root key. `wire/src/nodes.rs` has all the rules, which relays, nodes and the leader share.

| question | options | chosen |
| --- | --- | --- |
| What a follower signs | The whole checkpoint, which is known only once the entry is applied: a second round trip. Or the nonces' root | The root. A thief cannot get a relay's nonce under it, since the leader makes each leaf from the link's TLS key |
| How it is asked | In its answer to the append, which means decoding entries there and a hook in openraft. On a link of its own, where the answer races the commit, so that logged checkpoints and later revocations must wait for it. Or on the log's link, just ahead of the entry | The last. Answers keep their order, so nothing waits and nothing has a timer. If one is lost, the nonces go under the next checkpoint |
| Where the chain lives | In the log, with a new snapshot format, a relay's record and frames for it. Or in the placement | The placement. Logs, backups, folders, relays, peers and a restore already pass that on. A step is some 430 bytes |
| What orders the lists | Serial numbers, which a restore gives twice. The time, which can be wrong. Or nothing: a step names both its ends | Nothing. A list counts if it can be reached from the known one |
| The root key's word | A command and an object of its own, with a number. Or a digest on each signing key's card | The card. It has an epoch, reaches everyone, and `rotate-key` is what one runs after a theft anyway. The genesis's card begins the chain |
| When a step is signed | Before Raft changes its members, on the leader's word. Or after, each node only for the list that it has itself | After. If a second node dies in between, deliveries wait for it or for the root key. `replace` first checks that enough nodes answer |

**The upgrade.** A network of 0.4.0 may have replaced nodes whose keys are gone, so it has no chain from its genesis. Its relays take the first flagged placement on the signing key's word, and never an unflagged one again.
A relay notes its list outside `data`, or an old disk would undo that. The leader gives `rotate-key` the digest, so that a new command cannot make relays demand signatures from an old authority.

**A new relay** knew no list either, so in an upgraded network the signing key alone could claim it. In any network it began at the first list, which two replaced nodes' keys could fork.
Its invite, which already brings it the root key, now names the nodes of the present placement.

| option | |
| --- | --- |
| Go by the invite's `authorities` | Needs no field. But 0.4.0 writes those too and signs no placement, and a node can be listed before its step is signed |
| Start from the invite's list, in place of the root key's | The first plan. The relay would lose the floors of earlier steps, and a seized leader could name nodes of its own |
| **The first placement must follow from both** | Chosen. It only adds a check |

## The model

`crates/wire/tests/stolen_keys.rs` runs the real rules and signatures. Nodes are replaced, with the step signed or not, keys rotate, and a relay hears of that or not, and loses its disk. The thief has every signing key.

| claim | states |
| --- | --- |
| One node's key gives no lease, in a new network and in an upgraded one | 711 and 616 |
| Of five nodes two give none, and three do | 95 |
| Two replaced nodes' keys serve only until the relay has heard of one replacement | 711 |
| A relay follows the true nodes, at the latest after a rotation | 6,783 and 5,968 |

It has no Raft, no forked histories and no twin cards. Two faults of the first draft were found by thinking through what it should cover. The leader checked its chain only from the root key's card, so a return to an earlier list
looked proven though no relay could follow. And steps were taken in their order, which fails after such a return.

**What it missed.** A relay without a placement checks no lease, and knew that state by epoch 0. But a key's placement replaces that of a key which it retires, whatever the epoch. So a relay that had missed a retirement took a forged placement
of epoch 0 under the *new* key, and then leases that no node had signed, and served the phones that were connected. The model has no epochs. Such a placement is now refused (`a_placement_of_epoch_zero_does_not_pass_for_none`).

## What it costs

The median of 40 `revoke` commands, in ms, from the start of the process to the commit. Three runs each, alternately, in the dev profile on a machine with a load of 60 to 110 on 32 cores:

| round trip between nodes | before | after |
| --- | --- | --- |
| Loopback | 62, 76, 84 | 74, 69, 72 |
| 40 ms | 139, 140, 152 | 146, 142, 141 |

So there is no further round trip. The noise is some 10 ms, and hides the rest: for each checkpoint a signature on each node and three checks on the leader, and two checks for each lease on a relay.

No code went, as [was foreseen](closed-restore.md#not-built-checkpoints-that-need-two-nodes-keys).

## What it does not do

[Floors and signed placements](floors.md) came next, for these three.

- Raft trusts its members. A seized node that is still one can lead, and the others then sign for it ([restore-161](bugs/restore-161-seized-member-leads.md)). A node in doubt also takes a list from any peer in its own.
- Only the nonces and the list are countersigned. A key in force still forges grants, revocations and placements ([restore-162](bugs/restore-162-key-in-force-forges-papers.md)). Signing each placement would stop a forged custodian, but relays take placements from peers and from restored logs too.
- A forged placement with a true but old list and a huge epoch still outbids a later one, for nodes that start from old folders ([restore-163](bugs/restore-163-replacement-hidden.md)). Ordering lists by the chain would end that, but a chain may have cycles, and the nodes compare numbers everywhere.

## A folder from a lost history

A node whose `members.toml` had a term of a lost history took its log for outdated if a replacement came just as it rejoined. It restarted again and again, or waited, until the next placement.
That placement now needs this very node's signature, so the wait would have had no end. A peer that has no doubt, and names the nodes that the log names, now settles it (`membership::vindicate_log`).
We dropped taking the peer's term whenever the nodes are the same: a list from a relay has no term, and a closed log needs one to look outdated.

## Retirements

**Two custodians (restore-20).** A retirement waited for one custodian of each partition, so one disk could be all that had the partition's devices under a key in force.

| option | |
| --- | --- |
| `--retire-older` writes a backup, and `restore` refuses an older one | The command would write secrets to a file that nobody asked for. A wiped log, or a stored copy of a folder, knows of no retirement and would lose the devices as before |
| **Wait for two custodians** | Chosen. It is the rule by which a device was confirmed in the first place |

The second had been turned down because a dead zone and one seized relay could then put a retirement off, while the stolen key delivered to revoked phones. That key alone no longer gives a lease.
A partition with two custodians out accepts no mail anyway, and revoking the seized relay ends the wait.

**A root key without its note (restore-16).** `init` now writes `root.key.epoch`, and a retirement without it is refused until `--newest-key` says what it held. A plain rotation goes on, but begins no note:
one that came from the network's memory would pass for complete. We also thought of retiring by the time at which a card was made, which needs no note. Phones of earlier releases would not follow that.
