# Choosing custodians

## The problem

Four wishes pull against each other: even load; only a new relay's share moves; a dead relay's partitions go to many
peers, so that repair is quick; and each relay replicates with few peers, so that batches stay full at 1,000 relays.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
| --- | --- |
| Rendezvous hashing in each zone | Even and minimal, but the three seats are independent. With 1,024 partitions on 60 relays each relay holds 51, and shares one with about 37 of the 40 relays in other zones. It also cannot weigh load, or move one seat at a time |
| Fixed triples of relays | Two peers each, but a dead relay is refilled from those two alone, and relays must come in threes |
| One arc of a ring for each relay | Few peers, but a new relay splits one arc. Evening out then moves every boundary, which is far more than its share |
| **A ring for the first placement, then greedy moves that count links** | |

The first placement turns [four lanes](quickest-custodian.md#placement) of partitions by different amounts in each zone, which gives about 8 peers and
leaves room up to 16. Each later move prefers links that exist. The planner keeps no state: what it needs for
hysteresis ("is this zone already moving?") it reads from the formers in the placement.

## Figures

From `cargo test -p postern-placement -- --nocapture`, a model with no data in it.

| Case | Moves | Least possible | Most peers |
| --- | --- | --- | --- |
| One of 60 relays dies (1,024 partitions) | 52, to 10 relays | 52 | 10 |
| One of 999 dies (4,096) | 14, to 7 relays | 13 | 11 |
| A 61st joins | 45 | its share is 48 | 14 |
| 6 grow to 30 | 2,412 | 2,457 for exact evenness | 15 |
| 60 grow to 300 | 2,353 | 2,457 | 13 |
| 3 grow to 60 | 3,051 | 2,918 | 16 |
| 120 times, one of 60 is written off and another added | 11,913 | about 12,290 | 16 |

## What went wrong

- **A hard limit on peers starves evening out.** I first refused any move that took a relay past 16 unless the receiver
  had under half its share. Growing from 3 to 60 then took 46 epochs for 14, still reached 24 peers, and left the three
  old relays with 129 to 147 partitions against a mean of 51. The single relay of a zone has to be a peer of every
  newcomer in the others, so the limit was broken before the first choice. It now gives way when either end is 25% off.
  That case ended at 23 peers, and its test allowed 24 where the others allow 16. A later pass now moves partitions only to
  end thin links, a whole link at a time: 3,051 moves in 16 epochs for 2,907 in 14, and 16 peers. Its test allows 16.
- **Percentages fail at small counts.** With 12 partitions a relay, 8% is less than one partition, and a repair of 13
  caused 20 moves. The tolerance is now at least two idle partitions.
- **A two-minute average is not hysteresis.** A burst of one minute halves into it and still moves data, by which time
  it is over. The rate is now the lowest of three minutes.

## A zone that returns

After 75 s away all of a zone's relays are overdue, and the first one back is the only place to go. In the model it took 334 moves of 256 partitions to
undo a lead of 5 s. Now a missed relay is replaced only if its zone has one that has not been away for 10.2 s within the last minute.
A new relay counts at once. A partition that is down to one custodian cannot wait, and is exempt.

Waiting for a majority of the zone fell on paper: a zone that has lost two of three for good would never be repaired. So did counting from a relay's
boot, which misses a zone that was only cut off. The price: if a zone's only other relay is away for 11 s, a dead one's repair starts up to a minute later.

## Waves

Every epoch may restart unfinished catch-ups, so a planner that made an epoch for each finished partition could keep
the large ones from ever finishing. What is not urgent waits until the transfers under way are done, or for 30 s.

### How large a wave

Both sizes were run with the `grow` benchmark, on a machine that other work kept at a load of 60 to 110.

| A wave moves | Growing took | Accept p99: quiet, growing, quiet at 30, draining |
| --- | --- | --- |
| A quarter of the partitions | 17 s | 55, 276, 102, 640 ms |
| The same, again | 23 s | 112, 466, 366, 142 ms |
| 1/64 of the bytes | 183 s | 17, 634, 97, 211 ms |

Those totals are mostly the other work: a run's p99 is that of its worst seconds, and a longer run meets more of them.
The history, cut into half seconds, says more. With large waves the median rose from 2 ms to 50-200 ms just after each
epoch, and p99 to 350-700 ms. With small ones, in the first 14 s while the machine was calm, the median stayed at 3 ms
and p99 after an epoch was 25-60 ms, against 10-20 ms when quiet. I kept the small waves: nobody waits for a rebalance,
and repair is not limited by them.

That is still two to three times quiet at each epoch, so the target of twice is not shown. I did not find out what the
rest is. The suspects are the burst of copying on the one disk that all relays share here, and the devices that change
custodian. The next thing to try is pacing, in the relay, the merges of a partition that has three live copies.

## What stalls accepts during a move

`grow` once gave an accept p99 of 17 ms when quiet, 634 growing and 211 draining. We expected refusals while a seat or its directory was new,
and the device's backoff after them. So we counted: a whole run had 5 refusals in 930,000 accepts, no resubmission, and one dismissal for
each moved device. On that machine the quiet phase alone could reach 1.8 s, so the figures had measured its load. Nor were turns long: the
longest stretch of a relay's loop in a profile was 8.5 ms.

At raised priority a real effect was left. Four fifths of the accepts over 10 ms were due from 20 ms before a new placement to 60 ms after.
The receiver was then over half busy with up to twelve merges, whose data shares a link with the signals that accepts wait for.
A move now brings one answer at a time and rests in between. It is told from a repair by whether the former custodian is in reach.

| accept p99 in ms, on `tmpfs` | quiet | growing | draining | longest accept |
| --- | --- | --- | --- | --- |
| To 9 relays, unpaced, four runs | 5.8 to 7.7 | 8.7 to 10.3 | 11.6 to 13.8 | 50 to 64 |
| The same on the shared disk, one run | 14.5 | 18.1 | 22.2 | 88 |
| To 9, paced, two runs | 7.2, 7.3 | 7.0, 7.2 | 7.4, 6.8 | 29 |
| To 30, unpaced | 7.1 | 10.1 | 14.9 | 95 |
| To 30, paced | 6.8 | 11.9 | 7.6 | 69 |

Growing to 30 did not improve. That phase also starts 24 processes, and the paced run to 9 went on beside it; we did not separate these.
The price is time: draining from 30 took 194 s in place of 158. After that run we let a relay with no traffic skip the pace.

## Earlier figures

Under a load average of 36 to 170, a repair took 14.9 and 12.1 s, with an accept p99 of 139 ms during it, and the longest accept in an outage
11.1 and 11.0 s. With moves paced, on `tmpfs` and at raised priority, accept p99 was 6.8 ms quiet, 11.9 growing to 30 relays and 7.6 draining.
[Past figures](past-figures-operations.md#from-placementmd) has the later runs on a disk.

## When and how fast partitions move, as of 0.5.0

| cause | when it moves | how much moves at a time |
| --- | --- | --- |
| A custodian is revoked, removed or written off | At once | Everything |
| Two custodians are missing | After 10.2 s. The one that went first is replaced | Everything |
| No other node hears one custodian | After 60 s. If its whole zone was away, 60 s after the zone's return | 4 GiB to each relay |
| A custodian's disk finishes no write, or hangs in a read | After 60 s | 4 GiB to each relay |
| A custodian's syncs take over a second, and a neighbour's do not | After about 30 s. None comes back for 15 minutes | 4 GiB to each relay |
| A relay is being drained, or is too full to keep its copy complete | While the partition has three whole copies, or two and a full disk | 1/64 of all bytes, a quarter of all partitions, and 256 MiB to each relay |
| A relay's load is 25% above or below its zone's mean | The same, until all are within 8% | The same |

- Draining and balancing copy up to 16 MiB/s from a relay that has traffic. Repair takes all that the links can spare.
- Nothing moves for a relay that is in maintenance or only cut from the authority, nor after an outage of the authority.
- Balancing fills no disk beyond half, and other moves none beyond seven eighths, but for the first two in the table. While no relay of the zone has that room, `status` says `no_room`.
