# Slow machines and distance, on one machine

## The problem

On 60 machines, release 0.6.0 had a reconnect p99 of 18.7 s when the whole fleet came online with no fault at all. One machine showed 0.14 s for the same share of the work.
Two things were missing there. Every phone was next to every relay, so its choice of a custodian cost nothing. And every relay had a fast core to itself.

## The phones' distance

| option | cost | verdict |
| --- | --- | --- |
| The kernel's `netem` | None in the driver | Our kernels lack it, and it needs root |
| A tunnel that holds packets, as `postern-wan` does | Root, and two system calls for each packet, in one process | It is right for TCP's windows. Not tried at this size |
| The proxy that joins the zones' nodes | Two more sockets for each link, and four system calls for each frame | A process may open 20,000 files, and the phones have up to 80,000 far links. Not tried |
| **Frames wait in the shard's memory** | One insertion into an ordered map | Chosen |

The shard holds each far link for the round trip of TCP's connect. Then the call, every frame and the close each take half a round trip, in order.
`handed.at` stays the time at which the bytes reached the host, so the checkers need no new allowance. Hostile devices stay next to every relay, which is the fence's worst case.

With 40,000 phones and the same seed, the driver took **8.6 cores with distance, and 8.4 without**, in one run each. Most links are near ones in that run.
In `slow`, where phones try all their custodians, its lag had a p99 of 12 ms.

What it leaves out: TCP's slow start and windows never feel the distance, so a large mailbox drains too quickly from a far relay. A relay also sees a far caller's socket one and a half round trips early.

## The throttle

A throttled node gets a cgroup beneath its own, with a quota for each 20 ms. A quota for the whole process alone would be a wrong model of a slow machine: one thread could use all of it, and more threads would gain nothing.
So `thread_cpu` gives each thread a cgroup too. A new thread starts in its parent's, so the driver sorts them again every 100 ms.
Only cgroup v1 is supported, since no host that we have offers the `cpu` controller in v2.

The simulator charges a throttled node 1 to 50 ms for each event, and at most 0.5 s for a turn. 2,400 fresh seeds passed. The first 2,000 had 796 throttles and 995 direct cuts.

## The two cuts

`cut_authority` means no path at all, and `cut_direct` only the loss of the relay's own. Relays have no path through a peer, so today both drop the same packets. They differ in what is checked.
Under `cut_authority`, both checkers hold the relay to P4, and the simulator fails if it gets a lease. Whoever builds that path must therefore make this fault block it too.
We did not cut such a relay from its peers as well. That is the fault `cut`, and it would have changed what the incident measures.

## Release 0.6.0, with distance

The nodes were `7bed0906`, and the driver `47b11824`, on 32 idle AMD EPYC cores with the data in memory. Each row is one run, and every history passed the fleet's checker.
Times are in seconds: the p99, with the longest in brackets.

| `bench/muster` | seed | reconnect | accept | live delivery | all caught up after | relays' CPU for each bundle |
| --- | --- | --- | --- | --- | --- | --- |
| `slow` | 7411 | **112** (135) | 62 (74) | 80 (105) | 152 | 29 µs |
| `slow` | 7417 | **90** (108) | 57 (70) | 66 (104) | 141 | 26 µs |
| `crawling` | 7413 | 0.43 (1.4) | 4.7 (**45**) | 4.6 (**56**) | 88 | 19 µs |
| `overload`, at 0.33 of a core | 7414 | 206 (232) | **148** (166) | **176** (195) | 235 | 36 µs |
| `free` | 7412 | 0.15 (0.72) | 0.10 (0.26) | 0.10 (0.19) | 61 | **15 µs** |
| `free`, with the driver of 0.6.0: no distance, and no check | 7412 | 0.15 (1.1) | 0.10 (0.26) | 0.10 (0.18) | 61 | 15 µs |

| other benchmarks | seed | reconnect | accept | live delivery |
| --- | --- | --- | --- | --- |
| `one-triple cut_authority` | 7416 | **75** (77) | 0.66 (2.3) | 71 (76) |
| `one-triple cut_direct`, at the same time | 7415 | **75** (78) | 0.33 (1.7) | 74 (77) |
| `harrowgate --relays-per-zone 3 --regions`, with the data on disk | 7418 | **0.53** (1.2) | 1.5 | |

- **Overload feeds itself.** With two thirds of the CPU that it needs, the muster should take 90 s. It took 235, since each bundle then cost 36 µs in place of 15. We have not traced how much of that is repeated dials and downloads, and how much is the throttle's own cost in cold caches.
- **In `slow`, a relay may use 1.2 cores and uses 0.38.** All relays are past what one thread can do, and the slowest reconnects were not even at the slowest relay.
- **We guessed that distance would keep phones at a crawling relay. For phones that dial, it hardly does:** their p99 was 0.43 s, against 0.25 s in an earlier run without distance. Phones that are already connected stay there, and the longest accept grew from 12 s to 45 s. Those are single runs with different seeds.
- Distance changes nothing when no relay is slow, since each phone has a custodian in its own zone.
