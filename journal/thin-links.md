# Large bodies on thin links between zones

## The problem

With 10 Mbit/s between zones, six phones each sent 16 MB, and every other send waited a minute. Behind a router's queue of 1 s, the authority also lost its leader, and every relay its lease. There were three causes:

- A relay had one queue to each peer, and put a whole body into it as fast as the phone uploaded it.
- TCP with cubic fills any queue, and leases and Raft cross the same one.
- A merge brought every body that the asker did not have yet, also those on their way.

The roofline: each way between two zones has 32 MB to carry. Small bundles take 0.9 of its 10 Mbit/s and headers 6%, so that is 30 s. Small bundles need wait for one chunk only, 13 ms.

## Options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| Small frames pass chunks in the relay's own queue | The socket and the router still hold seconds |
| A second connection for bulk, with BBR or a low DSCP | It needs a kernel module or a router that we do not control, and the simulator could not test it |
| A configured rate | Nobody knows it, it changes, and the relays of a zone share it |
| Slow the phone down to the peer's pace | Its other edges, pings and receipts share that connection, and its radio stays on longer |
| **One connection, with a window for bulk that follows the delay** | Little bulk is ever in the socket or the router, so no second connection is needed. 0.4.0 already answers each chunk |

A body waits on the disk, so a slow peer costs no memory and turns no phone away. Its envelope waits behind it, and is numbered for the peer's signals only when it leaves.
Copies of 4 to 16 KiB, uploads that are forwarded to another zone, and long answers to merges are paced too, by a *mark* that the peer answers. The limit on how many copies fill at a time is gone, and so is the merges' patience for chunks.

Each sender has a line in each lane, and lines take turns. A lane is a number of pieces a turn, so none starves, and a sender gains a bounded share by it. It is not on the wire.
Urgent bundles can take `Hurried`, and pieces of files a lane below `Ordinary`, by a change to `origin` in `accept/transit.rs`. An `Upload` must then say which it is, since its envelope comes last.

## The window

Like LEDBAT's, it takes the shortest round trip of the last minute for the bare path. That is known to creep: a queue that never empties becomes the new baseline. So a cut must empty the queue.
These are the longest queues in five minutes of the model in `window.rs`, in ms, for a target of 60:

| the cut | 1 link, 10 Mbit/s, 40 ms | the same, 120 ms | 9 links, 120 ms | 2 links, 100 Mbit/s, 1 ms |
| --- | --- | --- | --- | --- |
| 0.9 of the window, times shortest over present round trip | 262 | 221 | 313 | not run |
| 0.8 of what was unanswered when the late piece left, times the same; 0.3 at least | 144 | 155 | 339 | 163 |
| **The same, 0.1 at least; over two hours** | 144 | 155 | 392 | 114 |

Our first guess crept, since the window has grown again by the time that an answer is late. The cure costs throughput: one link at 120 ms uses 90% of the path, where it had used all. A factor of 0.7 gained little, and half the additive growth made nine links worse (444 ms).

A window never falls below a chunk. So with N busy links on one way, the queue has up to 2N chunks: 100 links on 10 Mbit/s would be over a second. Resting between chunks would mend that, and is not built.

## Merges wait for a body

The asker names the bodies that are arriving, in the field that a refill already had. The peer also leaves out those that it has yet to copy to the asker, and hurries them.
To let such a merge fail and try again is simpler, but under a stream of large bundles no try would succeed, and the copy would never be whole. So the merge keeps the envelopes, and ends when their bodies are there. After 2 s without growth it asks again.

That was not enough where a sender had 20 bodies in line: a phone came to the slower custodian, which fetched those that had not begun from the faster one (2.12 times their size in one seed). So a body that has to wait is announced.

## Figures

[The manual](../docs/performance.md#thin-links-between-zones) has the main ones. Before the pacing, three runs on three relays had an accept p99 of 54 to 58 s, a delivery p99 of 67 to 87 s, and revocations of up to 75 to 93 s. The large bundles took 77 to 95 s, and over four times their size. These ran once each, with five other runs beside them, on a machine with a load of 100 to 140:

| `bench/zones/run` | small bundles accepted, p50 and p99, s | the last large one, s | times their size, with headers |
| --- | --- | --- | --- |
| `large --collect --relays-a-zone 3` | 0.08, 0.66 | 43 | 2.10 |
| `large --bytes 200000 --each 80 --collect` | 0.09, 0.57 | 46 | 2.04 |
| `large --bytes 16000 --each 1000` | 0.10, **1.13** | 49 | **2.39** |
| `large --congestion-control bbr --queue-ms 100` | 0.09, **1.79** | 47 | 2.12 |
| `large --mbit-s 100 --senders 1 --each 10 --relays-a-zone 3` | 0.05, 0.34 | 16 | 2.12 |
| `large --mbit-s 0` (before: 0.05, 1.87; 4.1; 2.73) | 0.05, **2.07** | 4.8 | 2.11 |
| `refill` (before: 0.09, 0.28; 114) | 0.08, 0.69 | 66 | |

The driver's two threads stall for 1 s or more while they seal the 96 MB, and those of small bundles wait with them. That is why the run without a limit is no better. The benchmark now prints that lag.
One run on nine relays also had 20 s with waits of up to 5 s, half a minute later. Its driver was at most 1.4 s late, revocations stayed quick, and we did not trace it.

## Left open

- Large bundles take 38 to 45 s against the roofline's 30. A round trip shows the queues of both directions, so each cuts for the other's too. One-way delays would tell them apart.
- A merge still brings copies of up to 16 KiB that wait in line, which is our guess for the 2.39. A partition's merge also brings a long body from the third custodian if none of it has come yet.
- A body for recipients in several partitions can be copied to one relay by two first custodians at once.
- Small bundles, summaries and grants are not paced.

The simulator's scene first failed in half its seeds, and we suspected the window. It was the tiny stores: with segments of 32 KiB they drop chunks for want of spare files, and phones then move on.
That did show that a peer which had missed one chunk took all later ones in vain. It now names the chunk that it wants.
