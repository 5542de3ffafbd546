# Going round a slow relay, and leaving a silent one sooner

Since 0.7.0, [a lookout](lookout.md) tells a phone that only listens of its relay's death, where below it waits for its next ping.

## The problem

With round trips of 40, 80 and 120 ms, one relay at 20 IOPS took the others' accept p99 from 87 to 483 ms, and one with
300 ms more on its link to 648 ms. A dead relay cost less than a slow one. Reading the paths gave four causes.

| Path | Did it wait for the slow one? | Now |
| --- | --- | --- |
| The second copy | Yes. It went by ping, which no disk slows, and the third was held for 400 ms | By measured time to fsync, with a hedge |
| The first custodian's own disk | Yes, for the same reason | Its own time counts too, and if it is the slowest both peers get the copy at once |
| Forwarding | Yes, always within the zone | To another zone's custodian if that answers pings 50 ms sooner |
| *Caught up*, and clearances | No. Both peers are asked at once, and any two zones will do | Unchanged |

## The second copy

Each relay times its own fsyncs, and each peer's from copy to signal. The figure rises at once, falls by an eighth with
each signal, and is never less than the age of the oldest copy under way. So a disk that stops is noticed before it has
answered anything. A third copy is held only if that is expected to cost under 20 ms, and goes out once the accept
is a quarter and 20 ms later than expected.

| Option | Why not |
| --- | --- |
| Always send both | Simplest and quickest, but holding saves over a third of the disk writes ([speed-against-valkey.md](speed-against-valkey.md)) |
| A hedge alone | Every second accept would pay the wait and then the far round trip: 70 + 120 ms |
| The peer reports its fsync time in its pong | Up to a second late, and blind to the link |

Those three fell on paper. In `slow_peers.rs`, where a quiet accept takes 30 ms and one disk syncs every 300 ms, accepts took 270 to 420 ms
before. Now the first takes 80 ms, and after 130 ms all take 30 again.

The measured round trip could not serve for forwarding: it rises by a quarter with each ping, so going from 1 ms to 300 takes about 20 pings.
Forwarding takes the lesser of the last two pings, and a surprising one is repeated at once.

**The target of 150 ms is not shown on real processes.** The `slow-disk` and `slow-link` benchmarks ran only beside other work, at load averages of 90 to 180
on 32 cores, so these are no more than a guide. Others' accepts, p50/p90/p99 in ms:

| Run | Before the disk was slowed | Slow disk | Slow link: first 15 s, next 30 s |
| --- | --- | --- | --- |
| 1 | 169/363/648 | 292/1,337/4,367 | 1,718/4,323/6,805; 262/995/2,457 |
| 2, on `tmpfs` | 73/127/193 | 109/524/2,069 | 211/890/2,905; 107/640/2,471 |
| 3, at 180 | Over 10 s at the median | The same | The same |

Run 2's p90s are close to what a wait for the slow relay would cost (400 + 120, and 2 × 300 + 40), so a path that still waits is not ruled out.

**What remains.** With the near custodian out, the way round has two legs: to another zone, and from there to the third. From the zone
whose neighbours are 40 and 120 ms away that is 40 + 80 ms, but from the middle one it is 40 + 120 ms, which misses 150.
A phone that is itself on a relay with a slow link stays there until it stalls.

## A phone whose home is silent

The path is the wait, two round trips for TCP and TLS, one for the request, and one between the two live custodians.
These are sums, not measurements, with the phone beside its home. The three zones' distances always add up to 240 ms.

| Home is 40 and 80 ms from the others | 40 and 120 | 80 and 120 |
| --- | --- | --- |
| Before, silent: 200 + 3 × 40 + 120 = 440, or 560 by the far one | 400, or 640 | 480, or 600 |
| Now, silent: 50 + 3 × 40 + 120 = 290 | 250 | 330 |

A phone that had never failed over did not know which was nearer, and drew one by hash. Now it dials both after 50 ms
plus twice its quickest handshake, and the first to finish cancels the other. There is no race beside a link that
serves, where silence may mean overload and more dials would add to it. Sending the request with the handshake (0-RTT) would
save a round trip, but needs tickets, which relays do not issue.

## Going home

A phone went home only if its last handshake there had been quicker than the present one. After an outage, the last was the slow one in the
crush, and nothing ever measured it again. Now it dials home whenever its present handshake took 20 ms, and judges by the new one. A home that is really
slower costs one handshake every two minutes at most, once the pauses have grown.

## Scenes

`postern-sim --scene NAME --seeds 0..100` times each case in virtual time, with round trips of 40, 80 and 120 ms and 12 phones that each send twice a second.
These are not figures from real processes. Each change was measured by itself, on the scene that it concerns; p50, p99 and the worst, in ms.

| scene | change | before | after |
| --- | --- | --- | --- |
| `frozen-abroad`, accepts (16 seeds) | [Patience by the link's own silence](device-links.md#silence) | 124, 608, 5,957 | 124, 486, 589 |
| `second-restart`, delayed after the start (16, then 24 seeds) | A short first penalty, and strikes forgotten | 896, 1,724, 1,948 | 856, 1,768, 2,032: no gain here. It helped with [slow disks](slow-disks.md) |
| The same | Compare again when a peer links up | 896, 1,722, 2,178 | 658, 1,180, 1,354 |
| `silent-death`, accepts (100, then 200 seeds) | Refuse what hangs on a silent peer | 84, 407, 5,738 | 84, 324, 1,270 |
| `hang`, live deliveries | Pings follow the mail | 290, 5,964, 6,306 | 62, 615, 2,788 |
| `silent-home`, reconnects | Connects race | No figure: the simulator had no round trip for TCP | 296, 340, 340 |
| `slow-middle-disk` and `-link`, others' accepts | None | 83, 126, 210 and 83, 125, 647 | |

**A silent death.** Just after a move, one peer refuses the copy or has no link yet. If the other had died, the accept waited the 5 s after which a link ends. My first fix
covered only the refusal, and left 16 of 200 seeds failing. Three accepts in 72,000 still take over 1 s: two relays in turn each need 0.45 s to suspect the dead one.

**A hang.** The target of 1 s holds only for phones that get a bundle every second or so. One that gets a bundle every 8 s pings every 2 s, and one that gets few waits up to 10 s, as before.

| option | why not |
| --- | --- |
| Every phone pings twice a second | About 30 MB a day, and a radio that never rests |
| A second, idle link, on which another custodian says that mail waits | Meets the target for every phone at no cost in battery, on paper at about 1.0 s. It doubles the relays' connections, and was not built |
| The relay's supervisor resets a hung worker's sockets | Does nothing when the whole machine hangs |

**The slow middle relay** costs nothing at that load, where no third copy is held back. So its scenes now send 2,400 bundles a second for 6 s, and are too heavy for a test. Over six seeds,
others' accepts had a p99 of 165 ms with the slow disk, and 564 ms with the slow link. In the one run that we traced, those were the first 1.5 s, and later ones took 130 ms at most.
A phone that is itself on the slow relay stays there. With the slow link its accepts fell up to 10 s behind. With the slow disk, once that refused copies, its live mail stopped and it was not told.
Telling such phones *busy* was not built: when every relay is busy, they would all move for nothing.
