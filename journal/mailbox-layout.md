# A mailbox's records together, and erasing them

[Sorted runs](sorted-runs.md) have since replaced gathering.

A backlog arrives a bundle at a time and is read all at once. Release 0.1.0 kept the order of arrival, so a cold drain cost a read for each bundle, and the kernel's
read-ahead multiplied that. On disks of 3,000 IOPS its reconnect p50 was 1.2 s and its p99 minutes, with about 4 reads of the device for each delivered bundle.

## Two designs

- **Gathered log.** The relay's index names each mailbox's records. The store rewrites scattered ones side by side, through the cleaner's own path. No format changes, and no state is saved.
- **fjall 3.1.14**, keyed by mailbox, edge and position, with values in the tree, 128 KiB blocks, a 48 MiB memtable, a 32 MiB cache and no compression.

Both ran under one harness, `tools/layouts`, which is in the history under "Compare the gathered log with fjall on one backlog". Mailboxes of 625 on average (Zipf 0.5), twelve edges,
three copies in ten being orders with a shared body; 727 MiB for each million copies. After a minute's rest it reopens the store cold and drains 333 mailboxes.
One run each, on virtual machines with uncapped disks. Reads are the device's. Bytes written are those passed to `write`. The log's clock is simulated, and fjall's merges are waited for.

| backlog | design | reads a bundle | B read a bundle | MiB written | MiB on disk | peak memory, MiB | start, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 million in 3 minutes | Plain log | 0.99 | 5,441 | 898 | 909 | 61 | 0.35 |
| | Gathered | 0.006 | 984 | 3,307 | 1,024 | 195 | 0.28 |
| | fjall | 0.008 | 5,086 | 2,692 | 869 | 164 | 0.49 |
| 1 million in 8 hours | Plain log | 0.99 | 5,449 | 1,785 | 909 | 56 | 0.52 |
| | Gathered | 0.021 | 1,056 | 7,482 | 1,428 | 164 | 0.43 |
| | fjall | 0.008 | 4,666 | 2,735 | 775 | 160 | 0.14 |
| 1 million in 2 hours, beside 400 live copies/s | Plain log | 0.99 | 5,452 | 16,947 | 1,151 | 91 | 0.46 |
| | Gathered | 0.022 | 1,093 | 12,775 | 1,454 | 159 | 0.29 |
| | fjall | 0.009 | 4,926 | 7,719 | 805 | 152 | 0.22 |
| 10 million in 30 minutes | Plain log | 1.00 | 5,473 | 8,939 | 8,882 | 308 | 11.1 |
| | Gathered | 0.30 | 2,286 | 34,849 | 11,370 | 415 | 9.6 |
| | fjall | 0.016 | 7,143 | 69,525 | 7,542 | 165 | 0.44 |

The plain log beside live traffic wiped about 5,000 MiB of files that it gave back, which 0.1.0 did not do. fjall's memory and start leave out the relay's index, which it would
still need for expiry, merges and quotas, and would have to rebuild from a scan or keep in a second tree.

**We kept the gathered log, though fjall wins several columns.** fjall writes less at a million copies, much less for a trickle, and its reads hardly depend on how the backlog came. At ten million, gathering had not kept up.
Against that:

- It reads five times the bytes, and at ten million it writes twice as much: 39 MiB/s, with merges that were never paced. Those come out of the same 125 MiB/s.
- It removes files without overwriting them, and a deleted value stays until some merge reaches it. Erasure would need a fork of it, or keys at rest.
- It does its own I/O on its own threads, so neither the simulator nor the crash tests could run it, and its merges cannot give way to drains.
- 0.1.0's stores would need a migration.

## On separate machines

The `cold` workload: three regions (40, 80 and 120 ms), nine relays of two cores with disks of 3,000 IOPS and 125 MiB/s, a cache of a fifth of the store, a million copies a relay,
and 3,000 phones in a minute beside live traffic. Every promise was checked in each run. All three came before envelopes went to one opening for many bundles, and the first before emptied files were kept.

| | target | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- |
| Reconnect p50, p99, longest, ms | p99 500 | 133, 398, 1,811 | 135, 387, 975 | 132, 422, 2,142 |
| Reads of the device for each delivered bundle, all causes | 0.02 | 0.007 | 0.007 | 0.007 |
| Others' accept p99 in the storm, and before it, ms | | 119, 113 | 106, 106 | 99, 92 |
| Largest relay, MiB | 244 | 190 | 219 | 203 |
| MiB written to the device, through the fill and the minute's rest | 2.5 times 0.1.0's 1,500 | 4,872 | 4,283 | 4,266 |

The last row includes about 430 MiB of live traffic. When the other 1,800 phones then reconnected all at once, p99 was 3.9 to 4.7 s.

Release 0.1.0 had one run of the same workload on the same machines. Its reconnect p50 was 1.2 s and its p99 727 s, and the run ended only when the disk caps
were lifted. It made 3.96 reads for each delivered bundle, and its largest relay took 713 MiB.

## What is not met

Gathering has since become cheaper: see [`relay-cost.md`](relay-cost.md).

- **Bytes written.** 2.5 to 3 times 0.1.0's on separate machines, and 3.7 to 4.2 times the plain log's in the harness. Two moves are the least that 40 MiB of memory allows,
  and each segment's index is written and wiped as well, which adds a third. A trickle is moved three times, and the cleaner moves about as much again, because
  short-lived and long-lived extents share segments. A second log for moved records should remove most of that. So should smaller labels.
- **Bundles collected at once** are never moved, and at 800 a second their files were recycled, not wiped. That holds while a segment fills within 18 s. At a slower pace each emptied file is wiped and removed, which adds its size once more.
- **A trickle's reads** are just over 0.02 when nothing at all is cached. It was not run on separate machines.
- **Ten million copies** were run only in the harness, and miss. When they came in 30 minutes, gathering fell behind: it made 1.3 million reads, at its cap of 1,000 a second,
  and a minute later a bundle still cost 0.30. With 16,000 mailboxes one sort yields under four records each, and a long round leaves new crumbs to pile up. We have not measured how soon it catches up.
  A start reads every index, 1.3 GB, which alone takes over 10 s at 125 MiB/s.
- A store of 0.1.0 is gathered like any other that is scattered. That is tested on a small store only.

## Wrong guesses

- Sorting only the segments that were mostly mixed. Sorted output has new arrivals between its batches, and merging then fetched 36,000 of those singly. Sorting all *crumbs*,
  wherever they lie, left 5,600 reads and took the bytes written from 4,300 to 3,500 MiB, along with merging later while a backlog pours in.
- Letting the cleaner treat what was gathered out as ordinary deaths. At a quarter dead it moves three bytes to free one, and a trickle had written 22 GB when we stopped it.
- Giving emptied files back at once. Each was wiped, and the next new one filled with zeros: 14,145 MiB for a trickle, against 7,482 with files kept for 18 s.
- Putting off the next spare in the hope of a recycled one. It let the open segment fill halfway before a full disk showed, and `a_full_disk_keeps_room_for_what_must_be_written` failed.
- We meant to copy small shared bodies beside each mailbox, and did not build it. It would charge a sender more after acceptance. Gathering them by sender changes no account.

A model of the merging rule, for mailboxes of 400 to 900 that grow a bundle at a time:

| a move must grow an extent | 3 times | 4 (chosen) | 5 | 8 |
| --- | --- | --- | --- | --- |
| Moves a bundle | 3.6 | 3.2 | 2.6 | 2.3 |
| Extents a mailbox | 6.7 | 7.7 | 9.7 | 11.3 |

## Erasure

A revoked phone's key opened what was left in segments, spares and freed blocks (row A9). One envelope may open a whole run, so delivered bundles matter as much as waiting ones.

| option | result |
| --- | --- |
| A key at rest for each edge, destroyed on revocation | Not built. The keys need erasing too, their loss loses everything, and 0.1.0's records have none |
| Zeros over each freed record | Not built. A random write for each delivery, and holes that look like damage |
| Sweeping the whole store after each revocation | Not built. One lost phone would rewrite every relay |
| Remembering whose dead records a segment holds, and sweeping those (chosen) | Four bytes for each run of freed records. Gathered mailboxes lie in few segments |

What is in spares and behind segments' ends has no known owner, so every erasure and every start wipes it. Nothing is saved: dead records come back at a start, and are freed again.
A hole in a segment was somebody's record, so that segment is swept too. A file becomes a draft before it is wiped, or a crash would leave what looks like damage.

The store's tests keep a second link to every file, and so see the blocks of removed ones. The relay's tests found a sibling: purges waited for testimony, and testimony for a lease,
so a relay that restarted while the authority was out never purged. After two minutes it now purges, and its testimony says so. On quiet real processes, with one relay down at the commit, the test of the whole wait ended within 262 s.
