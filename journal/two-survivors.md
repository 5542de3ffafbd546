# Two survivors are enough

In 0.7.0, [pairing on a peer's word, covers and early heirs](proofs-in-place-of-waits.md) replaced several of the waits that this design left.

## The problem

Every boot starts as not whole, and became whole only from both other custodians. So with one custodian dead, any restart of a second left
its phones *delayed* until the dead one returned: 118 s in a test of 0.1.0, and 76 s in the incident. A newcomer had the same need, so one
death during a drain did the same (135 s). If the move was not yet in effect, accepts also stood still for the dead relay's lease (11.5 s).

The answer was right: a bundle that counted the restarted and the dead copy may be nowhere else in reach. So that has to be made impossible.

## Options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| A counter that peers remember, to show a disk intact | It trails the last fsync, and does nothing for an empty disk |
| The survivors promise each other to shun the dead one | The promise dies with the boot. A boot in between can have bundles accepted with the third and lose them, and nobody knows of it |
| Take the dead one out of the placement when its lease has lapsed, and bring it back as a newcomer | 10 s before anything starts, against 12 s to the incident's restart. A relay that was only cut off forgets that it is whole. Each change restarts all merges, and 0.1.0 would read two custodians as a complete set |
| **The placement marks a zone as vacant, and nothing else changes** | |

## Why it can start after 1.5 s

A vacancy only takes pairs away, so a relay that has not heard of it draws no wrong conclusion, and no lease needs waiting out. A wrong guess
costs two placements and one merge. The epoch must only outlive a restore of the authority, so a majority of the relays must have saved it.
The same goes for its end. A new leader need not wait out its predecessor's leases for either, which matters when the dead zone had the leader.

We chose not to let a survivor say *caught up* alone. It has everything, but then a vacancy's end would have to wait out that survivor's lease, and a
survivor that died as the third returned would stop accepts for 10 s. So phones are *delayed* while a survivor is down. The other's answer shows
that the vacancy had not ended. [A newer lease shows that too](nine-relays.md#what-was-not-forced), and a survivor now goes by that when it is alone.

## One rule for both faults

"Whole" is about a zone: this copy has every bundle that counted the zone. A copy that has lost nothing since some epoch has the later ones.
The earlier ones are with a survivor, or with the custodian that it replaced. `repair/standing.rs` has these two cases, and mailbox comparisons use them
too, so a restarted relay serves phones before its partitions are merged. Clearances are refused and counted like copies, and travel in the
merge that makes a copy whole. So reports and vouching, which ask for two whole custodians, kept their rules.

For accepts, a move now takes effect once two of the three earlier custodians have confirmed, and the replaced one is fenced. No stale pair is then left.

## What the model found

`crates/relay/tests/survivors` has one partition, four relays and one bundle, with copies and signals in flight, restarts, one relay that loses its disk,
lapsing leases and restores of the authority. It is a model: it shares no code with the relay, and a merge is one step in it. Each of its 17 safeguards,
taken out, gives a loss.

It found nothing wrong with vacancies. It found five orders that break the rules for moves. By reading, the earlier rules allowed them too; none was played on real code:

| order | fix |
| --- | --- |
| A newcomer becomes whole, a restore loses its epoch, and the replaced custodian has a bundle accepted | A newcomer merges only once its epoch is in effect |
| The same restore, while the newcomer, as first custodian, waits for a second signal | Nobody takes its copies until then. It forwards |
| A partition moves away and back. A relay that is far behind counts the returning custodian for its earlier time | It takes no copies until then |
| The same, but the returning custodian's own old copy is still in flight | As the second |
| The same, but it has heard of neither move, and vouches for a new run | Vouching needs a lease |

The first version kept each relay's view of the effective epoch and a count of restarts, and had 9 million states for two changes. A relay that hears later only counts
fewer copies, so that view went. One change now has 0.8 million states with any number of restarts and restores. Longer runs have one restart and no restore
(0.2 to 6.4 million). The ignored test that lifts this limit for two changes has not been run to its end on the final model.

## Figures

Only a guide: one run each, unoptimized builds on loopback, 72 phones, on a machine that other work kept at a load of 80.

| fault | figure | target |
| --- | --- | --- |
| A zone is down, and a survivor returns on an old, an empty and the same disk | *Delayed* for 0.67, 0.52 and 0.42 s at most after its start | 2 s |
| A zone's relays die as a drain starts | *Delayed* 0.09 s; longest accept 0.18 s | 15 s; 1 s |
| Every machine reboots | Accepts after 2.7 s, *caught up* after 2.8 s, a commit after 11.8 s | 10 s; 15 s |

The reboot needed no change. Its commit waits out the leases that an earlier leader may have given.

## What the simulator's bound found

Phones that stayed delayed for over 15 s with all custodians in reach. After a restore or a reboot the bounds on the time can be wide, a bundle that ends
between them can be neither released nor given up, and a stream of short validities keeps one there. That is the limit in `docs/promises.md` under "Time", so the
check excuses it, for as long as such a bundle exists. It is not mended.

Two more seeds had a phone that dialled nobody for over 15 s. In each, a handshake seems to have spanned a suspension or a cut, and the link then died. The next dial waited
twice that handshake. It now waits 10 s at most, which a test of the device shows; the two seeds were not replayed with the change.

## Left open

- Both survivors restarting at once. If the placement recorded that they had merged, their two disks would be enough, as all three are today. [That was built later](bugs/custody-7-two-restarted-survivors.md).
- With half of the relays dead no placement takes effect, so nothing is vacated.

## What phones get while a bundle may be out of reach, as of 0.5.0

| their disks | phones get |
| --- | --- |
| Both seem intact. In a move, the new and the former custodian's count as one | All mail, some three seconds late. After a reboot or in a move, new mail first waits until the third has been silent for 10 s |
| One is known to be old, or is a newcomer's whose predecessor is gone | What no missing bundle can be due before: mail from when both were last whole, and more from a sending process whose mail they have begun to collect |
| One is empty or damaged, and the other has restarted | Nothing, since neither can say what was cancelled |

A relay notices an old disk by a note of its last write in its host's memory. After a reboot, a note in its folder still exposes a disk from before its last start, unless the folder went back too.
The authority exposes any disk from before the last start at which the relay had a lease, on whichever host. So no disk seems intact before a lease. Any other old disk does.
A bundle that only that disk and the dead relay had then comes when the dead one returns. If its sender has been restored or replaced since, it may follow later mail, and is marked `late`.

Survivors begin and end that role only while the authority hears most relays.

A lone survivor says *caught up* only if it reaches the authority, the mailbox has at most 16,384 edges, and no restored sender's mail needs ordering.
