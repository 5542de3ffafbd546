# Sorting a flood, and starting amid one

## Problem

On [real, capped disks](national-on-machines.md), one relay took 4.5 GB in 70 s. It sorted and merged for 165 s more at about 50 MB/s, and wrote 14.8 GB in all.
A start in that time read 2.5 GB of journal for 20 s, and phones then paid a read for each unsorted bundle. Our benchmarks had capped only reads, and only after the fill.

## The start

A segment that waited for sorting had a stub for an index, for 45 s. So a start read 45 s of inflow.

| option | verdict |
| --- | --- |
| Stubs only for the newest segments | Not built. In a flood each segment waits for a whole sort, which is 2 s of reading or more |
| Refusing bundles while too much is unsorted | Not built. Drains stop sorting, so it would refuse them in the incident |
| **The abridged index of runs, for every segment** | About 46 B a copy, for 135 in a whole one. A disk thread makes it. Stubs are gone, and so is reading a segment again to rebuild its index |

With ten million copies, stopped as the fill ended, a start took 3.5 and 4.0 s cold and 1.7 s cached, on a host that was short of CPU.

On a sorted store of that size, the disk gives 290 MB in 2.2 s. One thread then used 1.2 s of CPU. Now grants, bodies and the linking of stretches go side by side, and four threads build the queues.
Under a load of 60 to 130, the same store took:

| s | cold | cached |
| --- | --- | --- |
| One thread | 3.6, 3.6, 3.9 | 1.8, 2.4, 2.7 |
| Four | 3.1, 3.2, 3.4, 3.6, 3.6, 3.7 | 1.3, 1.4, 1.4, 1.5, 2.6 |

In the best cached start, indexes took 0.41 s, grants and bodies 0.16, looking bodies up 0.14, queues 0.33 and receipts 0.13. Nothing but decoding overlaps with the disk yet.

## Sorting

| cause | change | its gain |
| --- | --- | --- |
| Each MiB waited for a turn of a busy thread, and then rested for as long | In a flood a job is a whole file, and there are no rests | Not timed alone. Without it, a test's flood outruns sorting |
| The disk was idle while the walk picked a batch | The walk picks the next one meanwhile | Not timed alone |
| 4.5 GB made 17 runs, which were then all merged. In another fill the journal waited 95 s for a merge | A sort grows with the store to 768 MiB, and no merge begins in a flood | 7.4 GB make 12 runs and need no merge. A batch takes 192 MiB in place of 64 |
| Repair's window grew as fast as the drains' | It has two reads while drains wait | Under a tenth of the reads, in a test |

The example `backlog` gives bytes written for each, and reads a bundle. It is a model, and has the journal's new indexes in it.

| millions, and minutes of filling | 10, 4 | 10, 30 | 20, 8 | 20, 60 |
| --- | --- | --- | --- | --- |
| [Before](relay-memory-and-start.md#merging) | 2.98, 0.017 | 3.46, 0.020 | 3.21, 0.022 | 3.79, 0.022 |
| Now | 2.46, 0.021 | 3.57, 0.016 | 3.11, 0.016 | 3.86, 0.019 |

No fill on one machine came near 65 MB/s, since drivers were short of CPU. At about 12 MB/s the earlier build wrote 23.4 GB for 7.4, with a warm cache, and was done some 35 s after the fill.
At about 15 MB/s this one wrote 17.7 GB, and was done within 30 s, with a cold one. Nothing bounds what is unsorted: a journal that takes most of the disk's rate still outruns sorting.

## A purge

Two million purged bundles had three relays wipe 3.3 GB in 15 s. Others' accept p99 went from 60 to 99 ms, on a busy machine with a capped disk for each relay.
Emptied files now go at one a second, or a sixtieth of the store. The price is that 1.3 GB of 4.3 were still taken after a minute, in place of 0.1 to 0.3.
What that gains is unknown: in the one run with it, the machine alone made the p99 a second.

## What is left

[Performance](../docs/performance.md) has one run of `bench/cold --millions 10 --capped`.

- It took 0.033 reads a bundle, where the model has 0.021. Twelve runs are the most that stay unmerged, and the model has no shared bodies and no scrub. One merge would cut the reads, and take the writes from 2.4 to about 3.4. The earlier build's cold reads were not counted at this size.
- A start's peak of memory was 1,085 to 1,275 MiB. On another store of that size it was 890 to 940 with one thread, and 940 to 1,040 with four.
- The longest turn, 233 ms on a busy machine, is not traced.
- Repair still asks for records one by one, and only neighbours share a read.
