# A relay's memory and start

## Problem

With [sorted runs](sorted-runs.md), the largest relay grew from 200 to 490 MB in `bench/cold`, and from 1.2 to 1.7 GB in the incident. A start took 2.4 s of one thread.
All figures below are from a machine with a load of 50 to 180 on 32 cores. Trust the counts more than the times. The incident was not run again.

## Sorting's memory

A pass held a whole run of 256 MiB. Each segment that waited for it also kept its index in memory, a sixth of its size, or more with short bodies.
`bench/cold --scale 0.34`, each row with the changes above it:

| | largest relay, MB | reads a bundle | sorted, s after the fill |
| --- | --- | --- | --- |
| Before | 493 | 0.007 | 42 |
| A run in four batches, each of which goes through the same journal | 331 | **0.086** | Not by the storm |
| A stub's index is dropped, and made again from the file if needed | 277 | 0.009 | 60 |
| A segment's reads in one job, and the rest of a flood sorted at once | 278, 278 | 0.006, 0.006 | 18 |

We had guessed that to read a cached journal four times costs nothing. But each job waits for a turn of the serving thread and then rests as long, so a pass took 17 s in place of 7.
The third row was lucky: its sorting ended just as the storm began.

Not built: runs of 64 MiB, which would cost a second merge; and reading each record from the page cache, which only hides the memory, and takes a read for each once the cache lets go.

## Merging

The old rule merged when a run would grow sevenfold, which left up to 18 runs in a model of sizes alone. Now the count of runs is bounded, and the smallest few are merged for the most growth.
The example `backlog` gives bytes written for each, and reads a bundle. It is still a model, at a sixteenth of the size.

| millions, and minutes of filling | 10, 4 | 10, 30 | 20, 8 | 20, 60 |
| --- | --- | --- | --- | --- |
| Sevenfold | 3.01, 0.017 | 3.45, 0.016 | 3.17, 0.025 | 3.54, 0.024 |
| 10 runs, final at 1.5 GiB | 3.23, 0.008 | 4.24, 0.009 | 3.22, 0.035 | 3.93, 0.013 |
| 11 runs, final at 1 GiB | 2.93, 0.019 | 3.39, 0.019 | 3.24, 0.023 | 3.79, 0.024 |
| **12 runs, final at 1 GiB** | 2.98, 0.017 | 3.46, 0.020 | 3.21, 0.022 | 3.79, 0.022 |

So large stores gain next to nothing, and the gain is in small ones, which keep 7 runs. No rule meets both 3.2 and 0.02 for a slow fill: with one merge and r runs, only about r²/2 sorts fit, and a trickle has hundreds.

## The start

Disk threads now check and decode each file's index, and parse the grants. A run's index has 21 B a copy in place of 32: times are differences, and a file names each shared body once.
`bench/relay-start` at 7.4 million copies and 250,000 grants took 1.5, 1.5 and 1.8 s cached, and 3.1, 3.3 and 3.3 s at 125 MiB/s. It then had 590 MiB, after a peak of 790 to 875.
A later build took 1.8 to 2.4 s and 3.1 to 3.7 s, and had about 630 MiB after a peak of up to 1,009.
Killed amid its fill, with 288 MB of journal, it took 2.1 to 3.1 s and 4.1 to 4.5 s. The old start was not timed on this store.

The disk threads are done in 0.45 s. The other 1.1 s are one thread that builds the queues, so 1 s at ten million needs that spread too.
Digests are freed in the order of the runs, and we had expected that to remove the peak. It did not, and we have not traced why.

## Tables

Edges are boxed, in 64 shards. Lists grow to the allocator's sizes, and a queue has no room for receipts until it gets one.
With a million grants imported, a relay had 697 MiB for 829, its peak was 737 for 1,252, and its longest turn 82 ms for 377, in one run each. What takes the 82 ms is not traced.

200 B a grant is out of reach: its terms take 192, and its signed form about 256. To leave that on the disk would put reads into reconnects, and a damaged grant could no longer be written again from memory.
In `bench/full-relay` the second million copies took 57 MB.

## Repair

A relay that is being filled says so in its summaries. Its peer then goes through the partition in the order of runs, and leaves out each short shared body that it has sent.
If a receipt has freed one meanwhile, the merge counts as unfinished, and the next answer has all its bodies. Two peers that were due at the same moment had taken turns, which sent bodies twice.

A refill of 600,000 copies took 452 MB for 575, and 4,800 reads for 6,300. It took 4.6 and 5.4 s, for 4.8 and 5.3.
Answers still have 512 KiB. One stream for a partition was not built: pairing merges would wait behind it on a thin link, and the pace of moves goes by answers.

## A purge

In one run of `bench/full-relay`, purging two million bundles took others' accept p99 from 14 to 65 ms, and their delivery p99 from 10 to 12. Three relays shared the disk, and wiped 3.5 GB in 20 s.
We suspect those wipes, which have no pace.

## Gathering's tests

| gathering's bound | now |
| --- | --- |
| A trickle takes 9 reads | The same |
| A store is sorted in 30 s | The same. The tests' owner had ignored `Store::due`, and so made only 20 jobs a second |
| Under a third of the pace beside slow commits | A third. With the old test's sizes it is 58%, since a tiny file is then due only every 62 ms, where a relay writes every 16. The exemption for distant zones went with gathering |
| 6 walks through the index for a backlog | One for each run, so 9 there. Gathering also walked for ever while idle, and sorting does not |
