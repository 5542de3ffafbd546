# A relay that waits for memory

**The problem.** With signatures gone, a delivery in `bench/peers` took about 95 µs of CPU, against Valkey's 71 and a target of 36. No function had 5%.
But our own code had 60%, nearly all in first touches of an edge, a queue, a receipt or a session. The thread was waiting for memory.

## Method, and what it cannot show

Quick release builds, on 12 cores of a host with a load of 60 to 175, in a network namespace of their own. One build gave 79 to 127 µs in different minutes.
So two builds ran *at once* on the same cores, and only the figures of a pair can be compared. Each pair ran once, and 5% means little.
The servers got about half of their cores, so rates and latencies say nothing of an idle host. `bench/peers` checks every message. Most runs of the fleet stopped before their check.

## What each change gained

| change | figure | before | after |
| --- | --- | --- | --- |
| Huge pages | µs a delivery; MB | 127; 193 | 101; 237 |
| Warming a batch's edges a step at a time, fewer allocations, and no forced return of memory (not timed apart) | µs | 87 | 77 |
| Keeping free memory for up to 80 s in place of 4. We chose 16 | µs; MB | 53; 232 | 49; 249 |
| Holding a phone's frames for 20 ms, at 41,000 a second | µs | 62 | 59 |
| The same for 80 ms at 20,000, which stands for 20 ms at 80,000 | µs | 82 | 74 |
| Turns 2 ms and syncs 4 ms apart, and third copies spared, at 5,000 sends/s on three relays (in turn) | Cores; wakes a second | 1.49; 8,000 | 1.27; 2,900 |
| A tick looks only at sessions that wait | Looks a second at each; `tick_sessions` in the profile | 20; 1.9% | 1; 0.4 to 0.8% |
| A sweep skips what is known to be dead | `pointer_to` in the profile | 1.7% | 0.2% |
| Drains take records from extents in memory | Cores of reading threads; of serving threads | 0.08; 0.56 | 0.05; 0.56 |
| All, with other work of those hours, in turn | µs | 95, 92 | 67, 65 |
| | Thousand deliveries a second | 33, 34 | 55, 52 |

Valkey took 71 and 70 µs, at 46,000 and 61,000 a second. In the scene `costs`, a crowded relay's limits fell from 1.3 syncs, 9,900 bytes and 7.3 writes to 0.82, 6,050 and 5.5.

## The targets

| target | result | why |
| --- | --- | --- |
| 36 µs | Missed | A delivery makes 0.7 writes and 0.7 reads, since most mailboxes are quiet. With TLS that is a third, and the disk 7%: 26 µs before any logic. The rest is two copies, three receipts and a handover, with no part over 5% |
| One core at the peak | 1.0 to 1.5, on starved relays | 3.1 writes to phones a delivery: a pong, an answer, a parcel, and some receipts and beats. The pong [proves a position](proven-positions.md), so it stays |
| 5 µs of the serving thread in a drain | 11 to 15, with each phone's reconnect and the relays' idle work | Streaming itself is under 30% of that, and sockets a quarter |
| 35,000 sends/s on three | Not run | At 20,000 the serving threads took 59 µs a delivery. 35,000 allows 73 |
| A hub's 30,000 reports/s | 143,000 from eight senders, and 148,000 before | From 10,000 senders only 8,000/s were offered. Serving the hub and its receipts then took about 7 µs each |

Shards were not built. They would spread a drain's cost, but not lower it.

## What failed, and wrong guesses

- **Drains by the extent saved the serving thread nothing.** We had blamed the hand-off for each record. In the last two pairs of storms, on relays with a fifth of a core each, the final build's reconnect p99 was *worse*: 2.9 and 6.0 s against 1.5 and 3.9.
  It also had 4,096 partitions, whose routine merges each scan them all (3.5%), and a sort that had not finished. Reading showed a third suspect, that a held frame could shrink a drain's window. That is mended, but not timed.
- **The tempo showed no gain in its first two pairs** (95 against 102 µs, and 89 against 91). At 26,000 a second, few frames meet another within 20 ms.
- **Huge pages for every relay** (`d516c619`) made an empty one take 60 MB, and failed a test of memory. Only large relays get them now.
- Starved relays fell into storms of redials in several runs, with and without the tempo. The worst, with it, had an accept p99 of 10 s.

| not built | why |
| --- | --- |
| The authority's signatures on helpers | About 0.3% of the profile at most. A lease and the revocations behind it must be applied in order |
| No hash of a body on fast links | 4% of a drain, but 32 more bytes a bundle on a metered link |
| Our own record layer in place of rustls's | Under 5%, for cryptography of our own |
| Receipts that wait for a sender's next answer | Only busy senders have one soon, and theirs share frames already |

## A flood of `wss` handshakes

The signature was on a helper already. The delay was the door's line, since a browser can show no pass before its outer handshake. Addresses now take turns there, and the busiest gives way first.
A flood from hundreds of addresses, or from behind the same NAT, still delays the app. Only the line itself is tested.
