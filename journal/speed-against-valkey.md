# Speed against Valkey

The job: three nodes of two cores, 10,000 mailboxes with a connection each, Zipf traffic, two fsynced copies before the
answer. The machines were virtual and shared, and identical runs differed by up to 1.6 times, so small gaps mean nothing.

## Is our harness fair to Valkey?

Our driver got 44,000 to 48,000 deliveries/s out of Valkey, where an earlier, separately written harness had reported
89,000 to 96,000. That looked like our bug. Run one after the other on one machine, the earlier harness gave 47,708/s at
111 µs and ours 44,353/s at 102 µs. The machine was the difference, so only ratios from one run count.

## The profile

One relay at 256 B: 57% in our code, 29% in the kernel for sockets, 9% on disk threads. No function had more than 4.5%. The
top of our share was hash and pointer look-ups (edge, queue, span, receipt, session), that is, cache misses. Encryption and
checksums together were under 6%.

## What we tried

| change | before | after | runs |
| --- | --- | --- | --- |
| Writing device sockets in 2 ms slices, so that frames gather (see `transport.md`) | 35,000-42,000 frames/s | 181,000-246,000 | 3, transport alone |
| A relay for each core rather than for each node, 1 KiB | 62,000/s, 56 µs | 94,000/s, 54 µs | 1 each, on different machines |
| An edge's span and receipt inside its queue, 256 B | 123,000, 137,000, 161,000/s | 139,000, 171,000, 172,000/s | 3, alternating |
| Holding back the third copy, and no index for short-lived segments, 1 KiB: bytes written a delivery | 7.3, 6.1, 6.5 KB | 4.1, 4.2, 3.9 KB | 3, alternating |
| The same: CPU a delivery | 54, 81, 80 µs | 77, 77, 75 µs | |
| The same: deliveries/s | 94,000, 60,000, 62,000 | 55,000, 59,000, 58,000 | |
| Cached reads with one system call and one thread, scattered records/s | 87,000, 180,000 | 211,000, 199,000 | 2, alternating, store alone |
| The same, not cached | 17,000, 18,000 | 24,000, 13,000 | |

- **Threads.** A relay's logic is one thread, because the permit and the fence need the gate and the sockets in one place.
  A second core is used by running a second relay, which needs no locks and halves each one's working set; the price is
  forwarding between the two. We did not build a work-stealing relay.
- **The third copy** saves more than a third of the disk writes, but showed no gain in throughput. The host was starved during
  all of those runs but the first, and the disk was never the limit. We expected a fifth less CPU and got a twentieth: receipts
  still go to all three custodians, and they cost as many cache misses as bundles do. It stays for the disk's sake, and applies
  only while 16 or more accepts are under way.
- **Reads on the socket thread** (`RWF_NOWAIT`) would save the hand-off to a reader. We rejected that unbuilt: such a read may still
  start read-ahead and wait for metadata, and a socket thread stuck in the kernel outlives the dead-man timer's SIGKILL.
- **Grouping a mailbox's records** was not built. The log is blind to mailboxes, and grouping means rewriting every queued
  bundle once more. It is what a reconnect with 100 queued lacks against a broker that keeps them in memory: 100 reads.

## The gate

`cargo run --release -p postern-gate --example check_speed`. The check takes a grant's terms, which sit beside the queue that the
relay has in hand already, so it touches only the revoked sets: 32 ns at 500,000 grants and 43 ns at 5 million. With a look-up of a
random grant in one table of them all, it took 488 and 707 ns on the same busy machine, all of it cache and TLB misses.

## The first figures

At `db2e3af`, against Valkey: 1.94 times its throughput, 1.73 times less CPU, a stall after a kill 8.9 times shorter, and a
reconnect p99 of 43 ms against its 25. All four missed their targets.

| figure | Postern | baseline | Valkey | ratio |
| --- | --- | --- | --- | --- |
| Thousand deliveries/s, 1 KiB | 129, 112, 157 | 95, 104, 112 | 67, 66, 67 | 1.94 |
| The same, 256 B | 154, 157, 202 | | 81, 85, 94 | 1.85 |
| Server CPU a delivery, 1 KiB, µs | 44, 51, 37 | 61, 54, 50 | 77, 75, 77 | 1.73 |
| The same, 256 B | 37, 36, 29 | | 67, 62, 54 | 1.73 |
| Reconnect p50, ms | 3.0, 2.9, 2.5 | 3.5, 3.6, 3.0 | 3.4, 3.1, 2.8 | 1.08 |
| Reconnect p99, ms | 43, 37, 45 | 37, 41, 37 | 32, 22, 25 | 0.58 |
| Stall after `kill -9`, ms | 224, 225, 177 | | 1,987, 1,986, 1,895 | 8.9 |
| Stall with a node frozen, ms | 342, 371, 385 | | 1,704, 1,975, 1,882 | 5.1 |

At 1 KiB Postern wrote 540 to 660 MB/s then, about 22% of the disk's limit.

## The reconnect tail was the descriptor table

We had suspected the cleaner, routine merges and scattered reads, and the cached reads had moved the tail not at all. So we
timed each reconnect in three parts, and took percentiles for each second of the trial:

| second | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Dial to end of handshake, p99, ms | 35 | 37 | 35 | 2.0 | 40 | 19 | 2.5 | 2.1 | 26 | 1.8 |

The tail was in the handshake, and in the same seconds in all six runs: those in which a process's count of sockets passed a
power of two. Linux then doubles the table of descriptors and, in a process with threads, waits for an RCU grace period. A node now
takes descriptor 65,535 once before it listens. The driver had the same stalls, and now does likewise for both brokers.

| reconnect p99, ms | runs |
| --- | --- |
| Before | 30.7, 32.6, 40.2 |
| After, on a slower host | 19.7, 9.1, 9.9; and with the last row of the next table 11.8, 7.7, 4.3 |
| Valkey in those six runs | 23.1 to 28.9 |

Grouping a mailbox's records would therefore buy little here: all that follows the handshake is 1.4 ms of the median of 2.4.

## Receipts

A delivery is one bundle on two relays and one receipt on three, and the receipts also kept segments alive. Three runs each, alternating, 1 KiB:

| change | CPU a delivery, µs | thousand deliveries/s |
| --- | --- | --- |
| None | 45.2, 47.0, 45.7 | 128, 123, 118 |
| Receipts start no commit, go to the peers once a tick and only the latest of a run; thin segments are emptied from memory | 37.8, 38.6, 41.4 | 145, 151, 133 |
| Huge pages, without and with that change | 36.5, 42.0, 39.7; 38.3, 37.2, 36.2 | 155, 138, 144; 145, 152, 158 |
| On the slower host, before the next | 66.6, 69.5, 73.2 | 85, 81, 77 |
| A batch of receipts first touches all its edges, and one unit of code generation | 68.2, 63.0, 63.1 | 84, 91, 91 |

The changes within a row were not timed apart. Huge pages were worth 13% while sweeps read whole segments, and 4% after, so they stay off for
memory's sake. A sweep read 8 MB and looked up every record in it, to find that only some receipts lived. Those are in memory anyway,
and one walk over the edges serves dozens of segments.

## The profile after that, and what holds it back

One relay at 1 KiB, at `cd2de6a` or just after, on a busy machine (47 µs a delivery):

| share | what |
| --- | --- |
| 47% | Our code and its libraries. No function has more than 4.1%, and the largest are those that first touch an edge, a queue or a session |
| 27% | Writing and reading sockets: one call each way for nearly every message to a quiet mailbox. On loopback the writer also pays for waking the reader |
| 10% | The disk threads. Sweeps are gone from it |
| 6% | Copying |
| 3% | Page faults, from giving memory back |

Nothing is left that one change would remove. Holding parcels back to write fewer times would trade away the delay that the product is
for. Sending a bundle straight to the right relay of a node would save the forwarding of half of them, but takes a connection to each.
Hosts also differ by more than all our changes: code that took 38 µs on one took 66 on another. When a later run came out at 48, we
suspected a regression. Side by side on one machine, the earlier commit took 66.3 and 67.7 µs, and the later 64.8 and 62.0.

## The stall after a kill

We guessed that connected senders waited in line with the handshakes of the dead node's 3,300 mailboxes, and gave handshakes
a slice of their own. That changed nothing that we could see: 241, 184 and 210 ms before, 190, 197 and 240 after. The slice stays, as
it costs nothing and a storm should not hold up those who are connected. With the descriptor table grown the stall was 186, 178 and 206 ms, and
with the faster build 161, 160 and 184. What the rest consists of is not known.

## The last comparison

At `bcea3d3` ([figures](figures-of-0.1.0.md#against-valkey)), the reconnect target was met, and the ratio of throughput at 1 KiB fell from 1.94 to 1.56 although each change above
had measured as a gain or as nothing. Postern's runs were 129, 112 and 157 thousand a second before and 118, 102 and 160 now; Valkey's were 66 to 67 before and
67 to 83 now. The one run with a calm host gave 1.92. Against the baseline in the same sitting, the median was 1.24 times as high before and 1.12 now. So
these runs do not confirm the gain at 1 KiB that the work on receipts showed when it was timed alone.
