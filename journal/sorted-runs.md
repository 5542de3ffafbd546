# Sorted runs in place of gathering

## Problem

[Gathering](mailbox-layout.md) moved each waiting record twice through the log, 40 MiB at a time, on the serving thread. It slowed down whenever a commit seemed slow, and a busy thread made every commit seem so.
Beside live traffic it moved about 8 MB/s, so a backlog was still scattered when the phones came. A start parsed 140 B of index for each copy, and then indexed each a second time.

## Three designs

`bench/cold --scale 0.34`: three relays with a million copies each, about 2,250 MB in all, a minute beside 850 sends/s, and then 1,020 phones. Reads are capped at 3,000 a second, and are the device's.
The runs took turns on a machine whose load was 60 to 200 on 32 cores. So trust the counts, and not the latencies. Every history passed the checker.

| design | reads a bundle | MB written until the storm | largest relay, MB | reconnect p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Gathering as in 0.4.0, unfinished at the storm | 0.48, 0.37, 0.33 | 4,429, 4,870, 5,102 | 208, 198, 198 | 161 / 1,323; 118 / 828; 72 / 391 |
| Tuned gathering | 0.030, 0.007, 0.074 | 6,554, 6,606, 6,586 | 379, 403, 440 | 57 / 287; 45 / 338; 2,177 / 24,232 |
| **Sorted runs** | 0.008, 0.011 | 5,059, 5,059 | 492, 482 | 46 / 188; 80 / 1,491 |

The tuning is the commit "Tune gathering: one large sort, and cheaper reads". At a million copies it reads as little as runs do, if it finishes in time. It writes 30% more, does its sort on the serving thread, and leaves the start as it was.
We did not trace the p99s of 1,491 and 24,232 ms.

fjall was not run again. [Its earlier figures](mailbox-layout.md#two-designs) at ten million copies are 0.016 reads a bundle and 9.6 bytes written for each, and it cannot erase.

## What was built

A run's files are segments like any other, with the same frames. So reads, the scrub, damage, erasure and a full disk's cleaning work on them unchanged, and an earlier store needs no conversion: it is a journal that has not been sorted.

| choice | why |
| --- | --- |
| The index stays a file, and is no footer | An index without its segment is what exposes a missing file, and one that outlives a cut says what was lost. A footer would only save wiping the index, about 4% of a merged run |
| A run is many files of 8 MiB | They are the journal's recycled files. A removed file must be wiped, which is one more write of everything |
| Whole runs are merged, and not mailboxes | Their files empty completely, and the choice needs no walk through the index. An idle relay walks nothing |
| A segment that waits for sorting gets a stub for an index | A whole one is 17% of the segment, and as much again to wipe. With none, a missing file would go unnoticed |
| A pass rests as long as each job took | That follows any disk's speed, and charges cached reads nearly nothing |
| Of two equal copies, a start keeps the journal's | It may be what a peer has supplied for a damaged record of a run |
| An erasure ends the pass, and condemns the file in flight | A batch in memory may hold what has just been erased |

`cargo run --release -p postern-store --example backlog MILLIONS MINUTES` plays larger backlogs at a sixteenth of their size, on a disk in memory. It has no live traffic and no reads of shared bodies.

| copies, and minutes of filling | 1 million, 1 | 10, 4 | 10, 30 | 20, 8 | 20, 60 |
| --- | --- | --- | --- | --- | --- |
| Bytes written for each (target 3.2) | 2.17 | 3.01 | 3.45 | 3.17 | 3.54 |
| Reads a bundle (target 0.02) | 0.006 | 0.017 | 0.016 | 0.025 | 0.024 |

## The start

`bench/relay-start` at ten million copies with short bodies, and 250,000 grants. The runs' indexes take 32 B a copy.

| | time | memory afterwards |
| --- | --- | --- |
| Queues that grow as the indexes are read | 3.5 to 4.6 s, cached or cold, on an uncapped disk | 740 MiB |
| Each queue built at one go | 2.4 to 2.9 s of CPU. Waiting for a core, it took 8 to 43 s | About 695 MiB, after a peak of 1,060 |

We had guessed that runs come in the order of their mail. A merge can pass over a run, so they need not, and entries were inserted one by one. 0.4.0 was not timed at this size: its 1.1 s for a million would make 11 s.

## What is not met

[A later entry](relay-memory-and-start.md) goes on from here.

- **A start in 1 s.** Grants take an estimated 0.6 s. The rest is on one thread, and each file's index could be decoded by the thread that reads it.
- **40 B a copy.** Less 655 B a grant and the empty relay, about 50 B remain: the entry's 32, shared bodies and queues.
- **The longest turn** and the cost of a purge to others were not measured.
- Cleaning or erasing a run's file moves its survivors to the journal, from where they are sorted again. A pass could copy them straight to a run.
- Repair still asks for records one by one. A partition now lies in one stretch of each run, and a mailbox in one extent, so both could be read whole.
- A shared body is stored once, whatever the number of copies, and lies with its sender. Bodies of several chunks stay in the journal, where they already lie in order.

## Where gathering's tests were tighter

On the tests' tiny store, a mailbox that fills by a trickle takes up to 14 reads, where gathering's bound was 9. Sorting a store that was never sorted looks at each record 10 times, where gathering's bound was 6.
No test bounds those looks now, nor the pace of sorting beside slow commits.
