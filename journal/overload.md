# Overload costs time, and never progress

Since 0.7.0, [the line also waits for the thread, and its phones can be sent on to a quicker custodian](quickest-custodian.md), where below only the disk holds it up.

Figures are from `bench/cold --scale 0.34` on one 32-core machine that was busy with builds, so they are a guide.
Each of three relays holds 1.06 million copies, and the kernel caps its reads at 3,000 and 125 MiB a second. 1,020 phones collect 667 bundles each.
The records still lay in the order of arrival. That cap does not count writes, so the budget that reads share with fsyncs on a rented disk was not measured.

## The collapse

With every phone back within a second, the relays had handed over 29,000 bundles, live ones included, of 675,000 after four and a half minutes, and none in the last
half minute, in which I watched. Each did 3,000 reads a second, had grown to 790 MB, and answered `/readyz` with yes. I stopped the run.

1. Each session read 64 to 256 KiB ahead, in one queue without a bound. With 340 sessions that is a minute of disk.
2. A phone leaves after 0.9 s with nothing but pongs.
3. Its reads stayed in the queue, and its next session added more. Every read was then for a session that had ended.

## What changed

| part | rule |
| --- | --- |
| `store/src/read/` | Three queues: prompt, drain, background. Each gives the disk what it finishes in about 50 ms, and keeps the rest where it can be cancelled |
| `store/src/disk/depth.rs` | 2 to 8 reads of a lane are at the disk, as many as raise their own latency by less than three quarters |
| `custody/read_ahead.rs` | Dropping a `ReadAhead` cancels its reads. No part has to remember to |
| `deliver/line.rs` | A long mailbox may refill its window only when the drain queue is empty, and in the line's order |
| `deliver/load.rs` | A waiting phone gets an empty `Answers` about four times a second, while the disk does work |
| `repair/merge.rs` | One comparison at a time for a device and a peer. Each new session used to add an answer to the slow peer's queue |

**No count of admitted drains.** A fixed number is too low for a warm cache, too high for a cold disk, and phones on slow links would sit on the
places. Admission by the disk's own queue needs no setting, and delays nobody while that queue is empty.

**Why an empty `Answers`.** Release 0.1.0 leaves on a verdict of `busy`, or of any reason that it does not know, and does not count an unknown frame
as progress. An empty `Answers` is progress to it and means nothing else. So the library did not change, and an application sees `collecting`.

## The order of the line

A queueing model, not the product: 333 drains of log-normal size on one disk, 60 draws. Median / p99 in seconds.

| order | 60% of capacity | 90% | 500% |
| --- | --- | --- | --- |
| All at once, with no waste | 0.16 / 1.69 | 0.47 / 5.37 | 17.0 / 34.5 |
| Shortest first | 0.09 / 1.68 | 0.09 / 4.99 | 3.0 / 31.9 |
| First come | 0.18 / 1.28 | 0.60 / 3.07 | 14.7 / 30.9 |
| **First come, less 0.1 ms a bundle up to 1 s** | 0.15 / 1.25 | 0.54 / 3.03 | 14.5 / 30.6 |
| The same with 1 ms | 0.10 / 1.26 | 0.39 / 2.94 | 13.6 / 30.3 |
| With 1 ms, up to 4 s | 0.09 / 1.51 | 0.18 / 3.23 | 12.0 / 29.6 |

Shortest first has the best median and a bad p99, and can starve. The handicap is the smaller one because on a faster disk the larger one
becomes shortest first. A drain goes to the back after 8,192 records, and a phone that loses its link keeps its place for a minute.

## Results

Every run is here. The relays can serve about 23 phones a second, so a window of 9 s is five times their load. Every phone finished in each, and every promise held.

| code | window | load average | delivered a second | reconnect median / p99 | accept p99, quiet / storm | largest relay |
| --- | --- | --- | --- | --- | --- | --- |
| The line | 1 s | 50 | 15,300 | 18.9 / 42.3 s | 20 / 204 ms | 160 MB |
| The line | 9 s | 28 to 67 | 14,200 | 15.8 / 39.9 s | 37 / 582 ms | 159 MB |
| And the last page whole | 45 s | 49 | 14,100, all that was asked | 0.44 / 2.0 s | 19 / 36 ms | 156 MB |
| The same | 9 s | 50 | 16,200 | 15.4 / 31.8 s | 12 / 37 ms | 160 MB |
| The same | 9 s | 78 to 95 | 11,300 | 28.6 / 52.1 s | 30 / 5,276 ms | 169 MB |
| The same | 9 s | 98 to 195 | 9,300 | 29.2 / 63.7 s | 74 / 5,583 ms | 167 MB |

In the best of these the disks did 95% of the reads that their cap allows. **The accept p99 missed its target of twice quiet in every overload.** The last two runs
shared the machine and its one disk with several builds. I did not find out whether that explains their 5 s, so they need repeating on a quiet machine.

## Wrong guesses

- **That a cap on reads could not slow commits.** A commit wrote its data, and then zeros to the end of the page. If that page was not cached, the
  first write made the kernel read it, in line behind the drains. Writing the page whole first took the storm's accept p99 from 582 ms to 37, in one run each.
- **That the age of the oldest read tells a sick disk from a busy one.** The simulator's disk serves in random order. One read passed 500 ms, the relay
  fell silent, and twenty phones left together and wandered between the zones. Now the disk is judged by the work that it has done.
- **That the lease needed a rule of its own.** The relay's turn was long only because a quick disk could refill it without end. Waiting reads now
  start when a poll ends, so a turn answers three windows at most.

## Looked at, and left

- Submissions, uploads, forwards and enrolments already answer `busy` at a bound, and an upload resumes at its chunk. Partition merges run twelve at a time.
  That is by reading; none was overloaded here.
- A phone waits at its own relay even if another zone's is idle. Moving once would use three disks for a storm in one zone.
- Reads are not paced below a disk's cap. Where a token bucket serves reads and fsyncs alike, an empty bucket delays a commit at any depth.
- A drain whose comparison waits for a slow peer is not told to stay. That peer has the bundles, and is the better place.
- Only the disk makes a line. A relay that is short of processor time serves all sessions by turns.
