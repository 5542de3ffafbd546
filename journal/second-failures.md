# A zone is down, and then something else

In 0.7.0, [shorter elections](elections.md) replaced the standstill that is called *not solved* below, and [kept requests](kept-requests.md) replaced the brake.

All figures are from `bench/zones/run SCENE --mbit-s 0`, in the dev profile, with four to nine runs at once on 12 cores. Every history passed the checker.

## The other authority follower has a slow disk

Syncs of 500 ms stopped all delivery. The first guess was the leader's 800 ms for a majority's answer. That was wrong: heartbeats have their own link, and wait for no sync. There were three other causes.

1. The follower answered one request before it read the next, so each append had a sync of its own. Two checkpoints a second fill a disk of 500 ms.
2. Even with shared syncs of 2 s, an entry takes up to 4 s, since it finds one under way. A relay drew its next nonce only when a lease came, so a lease was 8 s old before the next. The limit is 7.
3. A relay leaves a leader that is silent for 2.5 s.

| option | |
| --- | --- |
| Leases on the countersignatures alone, with no entry | No disk would matter. But a restore goes by logged checkpoints' numbers and times. And a leader that could log no revocation would go on delivering |
| The same, only while no entry is overdue | Bears no slower disk than the next, and is a second kind of lease |
| **Overlap** | Chosen. Appends share a sync, a relay draws a further nonce after each second without a lease, and the leader answers that with a nod. No argument for safety changes |

| `slow_follower`, 2 s syncs for 45 s | longest time without a delivery | relays without a lease | slowest revocation |
| --- | --- | --- | --- |
| Before, one run | 40 s | All | 39 s |
| Overlap, one run | 0.08 s | Two, for 3 s | 8.1 s |
| With the two changes below | 0.03, 0.03, 0.03 s | None | 8.0, 7.5, 7.7 s |

We saw two ways in which an entry can miss a third sync, and closed both without finding out which had struck. The leader kept only 32 appends under way. And after a snapshot the log is written anew, with two syncs: a slow disk now puts that off until the log has 64 MiB.

**Not solved.** If the dead zone had the leader (`slow_election`), deliveries stop for 25, 27 and 27 s, and then go on. The vote and a reign's first entries each wait for the disk in turn, and a revocation in that time sets the brake.

## A relay has a slow disk

Reports already said how long a sync had been awaited, so the leader judges by those (`placement/src/disk.rs`), and relays of 0.4.0 need nothing new. Partitions go only to a neighbour whose own disk is sound: if all are slow it is the load.
An emptied relay looks well at once, and balancing would fill it again, so it is distrusted for 15 minutes. A new leader forgets that.

With syncs of 3 s (`slow_relay`), `status` showed the move after 30, 27, 30 and 30 s. From 55 s on, accepts took 0.09 s or less at p99. Before, in one run, they still took 19 s.
With two relays a zone the slow one is the fourth of six, so the move and each revocation wait for one of its syncs. Our first scene in the simulator slowed every operation, a sync then took up to 50 s, and so did the move.

## A relay dies, of two in its zone

Three of six are left. They cannot move a partition or commit, unless one of two rules gives way. A restored or rolled-back leader hears half of the relays, and those could be exactly the other three. It would then deliver without the revocation,
and count the replaced custodian's copies. So a commit needs four.

- Let three commit, and have every new leader hear four. Then an election in this very state never ends.
- Have the four drop the dead zone from the witnesses beforehand, so that three of four will do. That is an automatic write-off of witnesses, and leaves a revocation on fewer disks.

So the manual and `status` ask for three a zone. Then (`dead_relay`) the longest wait for an accept is 13.7, 13.9 and 11.8 s, and nobody is needed.
Two scenes in the simulator hold that. Without `replace_urgently`, deliveries in `second-dead-relay` wait 40 s in all twelve seeds. With two relays a zone, the revocation in `second-death-and-theft` is still pending after 150 s.
