# The national incident on separate machines

## The questions

One machine has one disk, no distance, and cores for a quarter of the fleet at most. So it left these open.

| question | smallest network that answers it |
| --- | --- |
| Does the store keep the reconnect p99 under 1 s when reads *and* writes are capped, memory is 4 GB, and regions are 40 to 120 ms apart? | Six relays with the brief's fleet. Each carries what one of 60 would at ten times |
| Does a real power cut, of one machine or all, lose anything in the new store? | The same six |
| With 1,000 relays, was the revocation's 2 s the product's, or the one loaded machine's? | The same machines, with many relays each |
| Were the tails of 10 to 110 s at 100,000 phones starvation, as [we took them](hundred-thousand-phones.md), or a collapse? What do hubs, the authority and a lost region do at 400,000? | 60 relays, and drivers enough. Also for 50,000 bundles a second |
| Where do the slowest reconnects spend their time, when each relay has a national share, its own capped disk and real distance? | The six relays with a profiler, then a quarter of the fleet on 15 |

## Method

`bench/machines` played `35343266`. [Another page](figures-before-0.7.0.md#the-incident-on-separate-machines) has the figures. Relays died in silence, and the old disk was copied before anything was timed. Traffic crossed tunnels that used the machines' own cores.

## Six relays

We expected the disk to be the wall. Then we blamed the serving threads, which were saturated. Mostly it was [the faults themselves](serving-thread.md).

- **Seed 4101, 68 s.** Our copy of the old disk took the disk's whole rate, and that relay's partitions then moved to its neighbour, as from a slow disk. So two zones met the incident with one relay each. The copy is now paced.
- **Seed 4102, 44 s.** The copy was made while the fill was still unsorted, which lasts some 160 s. The start on it read the disk for 20 s, and the relay then sat at 3,000 reads a second for 25 s. A real restart after such a burst would do the same. The rig now waits for a quiet disk.
- **Seed 6101, 43 s,** at `0b25a8f8`, with a quiet disk. In the incident the disks made under 300 reads a second, and the serving threads were 65 to 99% busy.
- Six relays are no small model of 60. Four of them are under a fault, and with three out no majority can save the revocation, which waits for the cut to heal.

## 60 relays

Seed 4201 had 36 drivers of eight cores, and stopped after the redial, so its history is not checked. Before any fault, accept p99 was 0.23 s. Relays reached 1.6 GB of memory and 5.9 GB of disk, and authority nodes 1.7 GB. Importing the grants took 128 s.

The tail is not the faults' alone: with every relay healthy, 290,000 phones coming online had a p99 of 23 s. Hosts took up to 5.3 of a driver's eight cores, and 2.4 of a relay's four. The redial's slowest phone had 28,184 bundles, so hubs are a suspect too. We did not separate these. [Later runs](the-national-tail.md) traced the tail.

## A quarter of the fleet, before and after

Fifteen relays and nine drivers played `national` at a quarter of its size. The first run showed [where the tail comes from](the-national-tail.md). The second had the changes to [merges](serving-thread.md) and [sorting](floods.md), and one change to forwarding that was later dropped. Six relays played the same build beside it.

| | seed 6201, `df3368fa` | seed 6202, about `6b7d28a6` | six relays, seed 6103 |
| --- | --- | --- | --- |
| Most cores that a host took of a relay's four | 0.3 | 2.0 | 2.4 |
| From the fill's end until the disks were quiet and one was copied, s | 233 | 92 | 151, from 235 |
| Incident: reconnect p99; longest, s | 6.7; 28 | 6.2; 38 | 90; 115 |
| Repair afterwards, s | 1.5 | 76 | 222, from 114 |
| All come online, p99, s | 0.34 | 5.3 | |
| A region dies and all redial, p99, s | 0.47 | 1.1 | |
| Both checkers | Not run | Passed | Passed |

Sorting ends sooner. **No wait got clearly better, and most got worse.** The relays with the most slow reconnects were those whose hosts took the most CPU, so we cannot tell the changes from the machines. Repair may also be slower because it now yields its reads to drains. Two builds should take turns on the same machines.

On one machine with nine relays and seed 6109, `0b2c7fd3` took turns with a build that had the phones' changes and the first of the relay's, but not the store's. Reconnect p99 was 169, 145 and 136 ms before, and 132, 139 and 144 after. Accept p99 was 418, 142 and 378 ms before, and 493, 171 and 767 after.

## Power cuts

Six relays at `0b25a8f8` played `harrowgate` at half its size, with seed 6102 and 10 million bundles queued. In place of its faults, one relay lost its power at second 20 of the incident, and every relay and authority node at second 45. Unsynced writes were dropped.

- **No authority node started again.** Its key, settings and genesis were empty files. We had copied the folders to their machines, as the manual says, and nothing had synced them. A real kernel would within a minute or so, but a node now syncs them when it starts. We copied them back, which made the outage six minutes long, so the driver's wait timed out.
- **No accepted bundle was lost.** Both checkers found P1 to P3 and P5 to P7 whole. P4 had no case.
- **One report failed the fleet's checker,** for calling mail from before the blackout *unknown*. The manual has that limit, and [the checker lacked it](bugs/restore-12-false-never-handed.md). That history was not checked again.

## Not answered

The results of an earlier large run, with the stress of 50,000 a second, were lost with their machines before we had fetched them. The revocation with 1,000 relays is a whole command, 120 ms from the leader, and is not traced.
