# Where the time went in 0.6.0, at full size

[Where the time goes](where-the-time-goes.md) has the question, and the later runs.

The smallest network that answers it is the target's own: 60 relays and 3 authority nodes of four cores, and 36 drivers of eight. A quarter of it has [hidden the tail before](national-on-machines.md#a-quarter-of-the-fleet-before-and-after).
A rehearsal at a hundredth of the size, on 15 small machines, tries the scripts first.

## Release 0.6.0

The nodes and phones were `7bed0906`, played once by the driver of `47b11824`, with the steps of [`bench/machines`](../bench/README.md#the-incident-on-separate-machines). That page says [how each figure is counted](../bench/README.md#where-the-time-goes).
Relays had 4 GB, 3,000 IOPS and 125 MiB/s, in zones 40, 80 and 120 ms apart. Traffic crossed tunnels that use the machines' own cores, and the relays' processors differed by a factor of 1.8.
All 216 parts of the history passed the fleet's checker. The second checker ran only in the rehearsal. Both runs together took 234 core-hours.

### The answer

**The tail comes from one thread on a slow machine, while other cores are idle.** The phases took 888 s, for a limit of 366 s. Most of that limit is their own schedule.

- **In the muster, the busiest thread of the median relay ran 82% of the time, and 31% of all cores idled behind it.** Postern computed on 14% of the cores. The hardware could do that minute's work in 7 s.
- **One relay had 77% of the slowest reconnects' wait.** Its host took 60% of its cores, and it served half as many bundles as the median relay. Its phones stayed, for up to 48 s. So work must use more threads, and leave a slow machine.
- **The fill is the furthest from its limit: 246 s for 35.** A third of the relays were done at 161 s. The last ones all waited, most likely for `relay:south:7`. Its thread was full from start to end, its host took half of its cores for three minutes, and the driver warned of a send that it had not answered. The longest accept took 184 s.
- **The incident's tail is its faults.** The slowest phone, at 42 s, had the custodians `north:0`, `south:0` and `west:0`: an old disk, a death and a full thread.
- **Repair and set-up wait.** In `recovery`, 94 s of repair left 63% of the relays' cores idle for messages. The joins took 111 s and the grants 135 s, and the authority's busiest thread ran 69% of the set-up.
- **The machines take over a third for themselves.** In the muster, hosts stole 17% of the cores, and 21% went on packets outside Postern, which includes the tunnels.
- **A run on such machines says little about a change.** The muster's p99 was 2.4 s here, and 18.7 s in an earlier run of the same release with seed 70110. Compare builds with [`bench/muster`](slow-machines-on-one.md), or in turn on the same machines.

### What the tables get wrong

- `fill` *took* 398 s, but 25 s of that are repair, and 128 s are the benchmark's own, in which it copies a disk and empties the caches.
- The limit counts no repair, and nothing for the set-up. Its 4.7 µs for a drained bundle is the best that we have measured, and its other two costs are reasoned.
- Each driver began a phase by its own clock, some 60 ms apart. So the first live deliveries of a phase could count in the one before, which put some relays' ends past the end of their phase. Drivers now agree on the start.
  For this table we replaced those ends by the relay's last slow reconnect, or else by the schedule's end: for 27 relays in `connect`, 28 in `steady` and 33 in `muster`, and we dropped those of `recovery`. So the muster's half and 90% may be too early. Its last end is right.
  The live deliveries of `connect` and `recovery` are such strays.

## The tables

`national`, seed 71071, 400,000 phones. Machines: relay 60 of 4 cores, authority 3 of 4 cores, driver 36 of 8 cores.

### Time, in seconds

| phase | took | limit | by its schedule | by the cores | by the disks | half of the relays done | 90% | the last | the tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 277 |  |  |  |  |  |  |  |  |
| `fill` | 398.4 | 35.3 | 0.0 | 29.2 | 35.3 | 183.7 | 245.7 | 245.7 | 0.0 |
| `connect` | 11.3 | 10.0 | 10.0 | 0.0 | 0.0 | 10.1 | 10.1 | 10.2 | 0.1 |
| `steady` | 61.4 | 60.0 | 60.0 | 0.2 | 0.1 | 60.1 | 60.2 | 60.2 | 0.0 |
| `lead-in` | 66.2 | 66.0 | 66.0 | 0.2 | 0.1 | 66.3 | 66.4 | 66.5 | 0.1 |
| `incident` | 80.3 | 75.0 | 75.0 | 1.5 | 3.8 | 75.2 | 75.4 | 75.5 | 0.1 |
| `recovery` | 95.0 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| `muster` | 75.8 | 60.0 | 60.0 | 2.6 | 7.0 | 61.0 | 69.1 | 75.3 | 6.2 |
| `redial` | 64.6 | 60.0 | 60.0 | 0.4 | 0.1 | 60.4 | 60.5 | 60.6 | 0.1 |
| `return` | 28.0 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| `finale` | 7.5 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| All phases | 888 | 366 |  |  |  |  |  |  |  |

### Requests, in seconds: the median; the p99; the longest

| phase | reconnect | accept | live delivery | driver lag | the slowest 1% of reconnects waited for, in the mean |
| --- | --- | --- | --- | --- | --- |
| `fill` |  | 0.12; 2.29; 183.63 |  |  |  |
| `connect` | 0.06; 0.14; 0.33 |  | 0.08; 0.21; 0.21 | 0.00; 0.00; 0.04 | verdict 0.08, handshake 0.03, connect 0.03, close 0.01, redirect 0.00 |
| `steady` |  | 0.07; 0.13; 0.36 | 0.06; 0.14; 0.81 | 0.00; 0.01; 0.06 |  |
| `lead-in` |  | 0.08; 0.21; 1.32 | 0.07; 0.20; 9.68 | 0.00; 0.01; 0.08 |  |
| `incident` | 0.20; 3.83; 41.88 | 0.11; 3.18; 38.01 | 0.11; 12.48; 38.83 | 0.00; 0.09; 1.25 | mail 2.11, driver 1.66, dial 0.97, handshake 0.53, more 0.29 |
| `recovery` |  |  | 0.09; 0.62; 0.62 | 0.07; 0.34; 0.43 |  |
| `muster` | 0.17; 2.40; 47.55 | 0.14; 2.41; 22.02 | 0.14; 2.91; 27.28 | 0.00; 0.04; 0.28 | mail 6.17, dial 0.62, handshake 0.22, connect 0.12, driver 0.11 |
| `redial` | 0.13; 1.08; 3.68 | 0.14; 3.23; 11.09 | 0.14; 5.61; 13.77 | 0.00; 0.01; 0.21 | verdict 0.75, dial 0.38, handshake 0.23, connect 0.10, mail 0.07 |
| `return` |  |  |  |  |  |
| `finale` |  |  |  |  |  |

### Relays: shares of all cores, until 90% of the relays were done

| phase | computing | sending, in calls | sending, outside Postern | disk | stolen | idle, for one thread | idle, for messages | idle, for a batch | idle, for a thread | idle, for the disk | idle, for a fault | the busiest thread ran: median; most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 2% | 1% | 7% | 1% | 8% | 13% | 65% | 0% | 3% | 0% | 0% | 15%; 47% |
| `fill` | 10% | 3% | 16% | 6% | 14% | 30% | 22% | 0% | 1% | 0% | 0% | 57%; 99% |
| `connect` | 5% | 2% | 12% | 4% | 16% | 22% | 35% | 0% | 3% | 0% | 0% | 38%; 68% |
| `steady` | 4% | 2% | 15% | 4% | 16% | 24% | 33% | 0% | 1% | 0% | 0% | 42%; 62% |
| `lead-in` | 4% | 2% | 15% | 4% | 19% | 24% | 29% | 0% | 1% | 0% | 1% | 43%; 63% |
| `incident` | 12% | 4% | 20% | 4% | 18% | 30% | 9% | 1% | 0% | 0% | 2% | 76%; 98% |
| `recovery` | 3% | 1% | 6% | 2% | 8% | 12% | 63% | 1% | 3% | 1% | 0% | 14%; 62% |
| `muster` | 14% | 4% | 21% | 6% | 17% | 31% | 5% | 2% | 0% | 0% | 0% | 82%; 100% |
| `redial` | 8% | 2% | 17% | 2% | 13% | 21% | 2% | 7% | 0% | 0% | 27% | 64%; 93% |
| `return` | 11% | 2% | 14% | 6% | 11% | 31% | 23% | 2% | 1% | 1% | 1% | 53%; 85% |
| `finale` | 12% | 4% | 19% | 2% | 12% | 32% | 19% | 0% | 0% | 0% | 0% | 64%; 94% |

### Authority nodes: shares of all cores, until 90% of the relays were done

| phase | computing | sending, in calls | sending, outside Postern | disk | stolen | idle, for one thread | idle, for messages | idle, for a thread | idle, for a fault | the busiest thread ran: median; most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 11% | 3% | 7% | 1% | 7% | 19% | 36% | 18% | 0% | 16%; 69% |
| `fill` | 1% | 0% | 3% | 0% | 3% | 5% | 41% | 46% | 0% | 2%; 12% |
| `connect` | 1% | 1% | 3% | 0% | 4% | 6% | 40% | 45% | 0% | 3%; 16% |
| `steady` | 1% | 0% | 3% | 0% | 3% | 5% | 44% | 43% | 0% | 3%; 13% |
| `lead-in` | 2% | 1% | 4% | 0% | 5% | 6% | 42% | 41% | 0% | 4%; 16% |
| `incident` | 8% | 1% | 5% | 0% | 8% | 11% | 42% | 25% | 0% | 8%; 38% |
| `recovery` | 5% | 1% | 4% | 0% | 5% | 9% | 31% | 46% | 0% | 3%; 31% |
| `muster` | 1% | 1% | 5% | 0% | 6% | 8% | 45% | 35% | 0% | 4%; 23% |
| `redial` | 1% | 0% | 4% | 0% | 3% | 6% | 35% | 19% | 32% | 3%; 17% |
| `return` | 16% | 2% | 4% | 0% | 4% | 12% | 22% | 39% | 2% | 12%; 56% |
| `finale` | 19% | 1% | 3% | 0% | 2% | 8% | 15% | 51% | 0% | 4%; 69% |

### Drivers: shares of all cores, until 90% of the relays were done

| phase | computing | sending, in calls | sending, outside Postern | disk | stolen | idle, for one thread | idle, for messages | idle, for a batch | idle, for a thread | idle, for the disk | idle, for a fault | the busiest thread ran: median; most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 3% | 1% | 4% | 0% | 7% | 9% | 26% | 45% | 5% | 0% | 0% | 10%; 20% |
| `fill` | 12% | 2% | 6% | 0% | 8% | 24% | 24% | 23% | 0% | 0% | 0% | 33%; 55% |
| `connect` | 3% | 2% | 6% | 0% | 8% | 7% | 66% | 8% | 0% | 0% | 0% | 8%; 30% |
| `steady` | 4% | 2% | 7% | 0% | 10% | 12% | 65% | 0% | 0% | 0% | 0% | 15%; 35% |
| `lead-in` | 4% | 2% | 7% | 0% | 15% | 13% | 59% | 0% | 0% | 0% | 0% | 18%; 34% |
| `incident` | 14% | 4% | 13% | 0% | 17% | 20% | 32% | 0% | 0% | 0% | 0% | 37%; 81% |
| `recovery` | 1% | 1% | 3% | 0% | 4% | 3% | 63% | 25% | 0% | 0% | 0% | 3%; 12% |
| `muster` | 19% | 5% | 12% | 0% | 17% | 21% | 26% | 0% | 0% | 0% | 0% | 46%; 84% |
| `redial` | 8% | 4% | 12% | 0% | 16% | 18% | 41% | 0% | 0% | 0% | 0% | 30%; 55% |
| `return` | 4% | 2% | 8% | 0% | 10% | 13% | 61% | 0% | 0% | 0% | 0% | 18%; 36% |
| `finale` | 9% | 5% | 16% | 0% | 12% | 21% | 34% | 0% | 0% | 1% | 2% | 35%; 58% |

### The last relays, if over a second late, in their last 30 s

| phase | relay | done at, s | bundles, over the median | processor, over the median | stolen | its busiest thread ran | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fill` | `relay:south:8` | 245.7 | 1.1 | 1.08 | 6% | 37% | waiting for others |
| `fill` | `relay:south:17` | 245.7 | 1.0 | 0.86 | 19% | 42% | waiting for others |
| `fill` | `relay:south:3` | 245.7 | 1.2 | 0.99 | 4% | 25% | waiting for others |
| `fill` | `relay:south:5` | 245.7 | 1.1 | 1.43 | 2% | 25% | waiting for others |
| `fill` | `relay:south:16` | 245.7 | 1.0 | 1.07 | 17% | 44% | waiting for others |
| `fill` | `relay:south:2` | 245.7 | 1.1 | 0.86 | 0% | 22% | waiting for others |
| `muster` | `relay:north:2` | 75.3 | 0.5 | 1.43 | 61% | 100% | a slower machine; one thread was full |
| `muster` | `relay:south:4` | 70.1 | 1.1 | 1.11 | 9% | 91% | one thread was full |
| `muster` | `relay:west:4` | 70.0 | 1.0 | 0.88 | 24% | 87% | a slower machine; one thread was full |
| `muster` | `relay:west:3` | 69.8 | 1.1 | 1.16 | 5% | 76% | waiting for others |
| `muster` | `relay:south:2` | 69.5 | 0.9 | 0.86 | 43% | 93% | a slower machine; one thread was full |
| `muster` | `relay:north:0` | 69.4 | 1.0 | 1.35 | 9% | 80% | waiting for others |

### Where the slowest 1% of reconnects waited, if their p99 is over a second

| phase | relay | part of their wait | bundles, over the median | processor, over the median | stolen | its busiest thread ran | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `incident` | `relay:north:0` | 13% | 1.1 | 1.35 | 25% | 89% | a fault (rollback, start); a slower machine; one thread was full |
| `incident` | `relay:west:0` | 11% | 1.1 | 0.94 | 5% | 91% | one thread was full |
| `incident` | `relay:south:1` | 10% | 0.7 | 0.94 | 14% | 82% | a fault (pause, resume) |
| `incident` | `relay:south:0` | 8% | 0.2 | 1.30 | 3% | 29% | a fault (kill, start) |
| `muster` | `relay:north:2` | 77% | 0.5 | 1.43 | 60% | 100% | a slower machine; one thread was full |
| `muster` | `relay:north:6` | 7% | 0.8 | 1.44 | 44% | 99% | a slower machine; one thread was full |
| `muster` | `relay:west:5` | 7% | 0.8 | 0.91 | 51% | 99% | a slower machine; one thread was full |
| `muster` | `relay:south:3` | 2% | 1.1 | 0.99 | 23% | 88% | a slower machine; one thread was full |
| `redial` | `relay:south:2` | 12% | 1.1 | 0.86 | 45% | 92% | a slower machine; one thread was full |
| `redial` | `relay:south:4` | 8% | 1.4 | 1.11 | 10% | 90% | one thread was full |
| `redial` | `relay:south:5` | 7% | 1.2 | 1.43 | 4% | 57% | waiting for others |
| `redial` | `relay:north:2` | 7% | 0.4 | 1.43 | 62% | 93% | a slower machine; one thread was full |
