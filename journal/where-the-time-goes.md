# Where the time goes

## The question

The main job is `national`: 400,000 phones and 200 million queued bundles on 60 relays. One machine holds a tenth of it, has one disk, and its cores are all alike.
So only separate machines can answer this: **at full size, do the relays mostly compute, wait, or leave a long tail, and what do the last ones have in common?**
The answer decides whether to give each relay less to do, to move the slow ones' work, or to change how they coordinate.

Release 0.6.0 [answered it at full size](where-the-time-went-in-0.6.0.md): the tail came from one thread on a slow machine, while other cores were idle.

[The whole target](#the-whole-target) and [its second run](#the-whole-target-again) have the latest answer. The sections before them are about a quarter of the fleet.

## The question for 0.7.0

0.7.0 has worker threads, and phones that choose the quickest custodian. One machine can only imitate a slow host, by a quota that stops and starts its threads.
**Do those two changes remove the tail on machines whose hosts really take their cores, and if not, where does it wait now?**
A quarter of the target answers that while there is time to mend it: 15 relays and 3 authority nodes of four cores, and 9 drivers of eight. Each relay has the load of one of the 60. With fewer, the incident's faults would cover most mailboxes.

## The method

The nodes and phones were `62b26b7d`, played once with seed 81025 by the steps of [`bench/machines`](../bench/README.md#the-incident-on-separate-machines). That page says [how each figure is counted](../bench/README.md#where-the-time-goes).
Relays had 4 GB, 3,000 IOPS and 125 MiB/s, in zones 40, 80 and 120 ms apart. Traffic crossed tunnels that use the machines' own cores, and the relays' processors differed by a factor of 1.9. Each node's metrics were read every 5 s, and three relays and a driver were profiled throughout.
All 54 parts of the history passed the fleet's checker. The second checker was not run.

A rehearsal at a hundredth of the size, on 15 small machines, tried the scripts first, as far as the incident's end. There a relay went on releasing under `cut_direct`, and went stale under `cut_authority`, as it should. Both runs together took 41 core-hours.

## The answer

This is the answer for `62b26b7d`. [Two later runs](#the-quarter-again) came after the changes that it led to.

**The muster meets its targets. The incident does not, and its tail is now at the heirs,** the relays that have just taken over a dead one's partitions.

| the incident's slowest 1% | phones | longest, s |
| --- | --- | --- |
| They came in the first rush, and most stayed at an heir whose thread was full | 104 | 5.9 |
| Their mailbox's only whole copy was on the relay that hung | 91 | 25.7 |
| They knew only former custodians, and had to ask the way | 11 | 7.1 |
| Others | 44 | 6.0 |

- **An heir repairs and serves on one thread.** `west:0` inherited partitions 6 s before the incident. Taking in 120,000 bundles a second used 0.85 of a core, or 7 µs each. In the rush it handed phones 6,000 to 17,000 bundles a second, where others handed 30,000 to 50,000.
  It was a custodian of 88 of the 104. The longest wait in its line was 3.2 s, yet 83 of the 104 were never sent on.
- **Then the drains starve the repair.** From second 22 to 58, `west:0` repaired only 2,000 to 7,000 bundles a second, and its partitions that were not whole went from 71 to 63. `west:1` had the same job, lost its phones to the cut, and was done at second 51.
  So when `north:0` came back on its old disk and `south:1` hung, 28 partitions had no whole copy that answered. Their phones waited until second 56, since the dead-man timer had killed `south:1`, and its start took 5 s.
- **An honest phone can queue behind the thieves.** From second 26 on, each of the four relays that we looked at had 500 to 620 strangers waiting, and served 105 a second. That began with the revocation.
  A phone whose partition has moved has its Noise call reset by the former custodian, most likely for lack of its card. It dials again with TLS, as a stranger, and got no handshake in these traces. It also tries its two silent custodians for 3 to 4 s before it asks anyone else.
- **When a zone dies, its phones all go to the nearer zone.** `south:4` went from 6,000 phones to 12,000 in 15 s, while `north:2` stayed near 6,300. All 4,800 accepts of over a second were due in the first 14 s.
- **Phones with no mail are sent on.** When all connected phones ask for a verdict at once, as at each `settle`, they count as a line. The finale delivered nothing, and had 25,509 dismissals as `busy`.
- **A relay still uses one of its four cores.** In the muster its serving thread took 0.35 to 0.62 of a core, and all its threads 0.6 to 1.0. That is 25 µs for each bundle. The serving thread's profile is flat: `tick_sessions` leads with 5%.
- The revocation of 7,500 phones took 12.2 s, where 0.6.0 took 9.7 s for 30,000. That is not traced.

### What this run cannot say

- **It is no comparison with 0.6.0,** which did not play on these machines. Hosts took 8% of the relays' cores in the muster, and a third of one relay's. In 0.6.0's run they took 17%, and 60% of one relay's. An earlier quarter on quiet hosts had a p99 of [0.34 s](national-on-machines.md#a-quarter-of-the-fleet-before-and-after) there.
- The incident's faults cover a larger share of the mailboxes on 15 relays than on 60. But at full size four times as many thieves dial each relay.
- `fill` *took* 264 s, but 131 s of that are the benchmark's own, in which it waits for quiet disks, copies one and empties the caches.
- The limit counts no repair, and nothing for the set-up. Its 4.7 µs for a drained bundle is the best that we have measured, and its other two costs are reasoned.
- An heir or a relay on an old disk does not count as under a fault while it catches up.

## The tables

`national`, seed 81025, 100,000 phones. Machines: relay 15 of 4 cores, authority 3 of 4 cores, driver 9 of 8 cores.

### Time, in seconds

| phase | took | limit | by its schedule | by the cores | by the disks | half of the relays done | 90% | the last | the tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 76 |  |  |  |  |  |  |  |  |
| `fill` | 263.6 | 35.4 | 0.0 | 29.2 | 35.4 | 125.7 | 131.2 | 131.2 | 0.0 |
| `connect` | 10.6 | 10.0 | 10.0 | 0.1 | 0.0 | 10.1 | 10.2 | 10.2 | 0.0 |
| `steady` | 60.8 | 60.0 | 60.0 | 0.2 | 0.1 | 60.0 | 60.1 | 60.1 | 0.0 |
| `lead-in` | 66.3 | 66.0 | 66.0 | 0.2 | 0.1 | 66.1 | 66.1 | 66.2 | 0.0 |
| `incident` | 79.6 | 75.0 | 75.0 | 1.5 | 3.8 | 75.2 | 75.4 | 75.4 | 0.0 |
| `recovery` | 86.9 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| `muster` | 63.6 | 60.0 | 60.0 | 2.6 | 7.0 | 60.2 | 61.3 | 61.7 | 0.5 |
| `redial` | 65.1 | 60.0 | 60.0 | 0.4 | 0.1 | 60.1 | 60.3 | 60.3 | 0.0 |
| `return` | 19.7 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| `finale` | 4.2 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| All phases | 721 | 366 |  |  |  |  |  |  |  |

### Requests, in seconds: the median; the p99; the longest

| phase | reconnect | accept | live delivery | driver lag | the slowest 1% of reconnects waited for, in the mean |
| --- | --- | --- | --- | --- | --- |
| `fill` |  | 0.15; 1.24; 14.17 |  |  |  |
| `connect` | 0.05; 0.13; 0.30 |  |  | 0.00; 0.00; 0.00 | verdict 0.08, handshake 0.06, connect 0.05, dial 0.00, driver 0.00 |
| `steady` |  | 0.05; 0.13; 0.30 | 0.05; 0.12; 0.31 | 0.00; 0.00; 0.02 |  |
| `lead-in` |  | 0.06; 0.21; 0.71 | 0.06; 0.19; 1.16 | 0.00; 0.00; 0.04 |  |
| `incident` | 0.36; 3.52; 25.74 | 0.15; 0.71; 5.37 | 0.15; 1.91; 33.52 | 0.00; 0.07; 0.34 | more 2.89, mail 1.78, dial 1.45, handshake 0.53, grants 0.41 |
| `recovery` |  |  |  | 0.02; 0.10; 0.13 |  |
| `muster` | 0.11; 0.74; 3.57 | 0.08; 0.24; 0.84 | 0.08; 0.26; 0.76 | 0.00; 0.01; 0.04 | mail 0.66, handshake 0.12, connect 0.10, dial 0.05, driver 0.04 |
| `redial` | 0.08; 0.45; 0.92 | 0.08; 2.28; 6.20 | 0.09; 3.48; 14.24 | 0.00; 0.00; 0.06 | verdict 0.17, handshake 0.13, connect 0.11, dial 0.11, mail 0.02 |
| `return` |  |  |  |  |  |
| `finale` |  |  |  |  |  |

### Relays: shares of all cores, until 90% of the relays were done

| phase | computing | sending, in calls | sending, outside Postern | disk | stolen | idle, for one thread | idle, for messages | idle, for a batch | idle, for a thread | idle, for the disk | idle, for a fault | the busiest thread ran: median; most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 4% | 2% | 10% | 1% | 2% | 22% | 56% | 1% | 2% | 0% | 0% | 27%; 36% |
| `fill` | 16% | 4% | 22% | 9% | 4% | 31% | 2% | 11% | 1% | 0% | 0% | 68%; 89% |
| `connect` | 4% | 2% | 13% | 3% | 4% | 25% | 45% | 2% | 1% | 0% | 0% | 34%; 56% |
| `steady` | 4% | 2% | 16% | 3% | 7% | 26% | 28% | 14% | 0% | 0% | 0% | 39%; 48% |
| `lead-in` | 5% | 2% | 16% | 3% | 6% | 23% | 14% | 23% | 2% | 0% | 6% | 37%; 55% |
| `incident` | 14% | 4% | 23% | 6% | 10% | 23% | 1% | 9% | 0% | 0% | 10% | 69%; 98% |
| `recovery` | 6% | 1% | 6% | 12% | 3% | 16% | 31% | 9% | 10% | 6% | 0% | 19%; 65% |
| `muster` | 14% | 4% | 26% | 4% | 8% | 27% | 0% | 17% | 0% | 0% | 0% | 62%; 90% |
| `redial` | 9% | 3% | 20% | 3% | 4% | 20% | 0% | 14% | 0% | 0% | 28% | 49%; 78% |
| `return` | 13% | 3% | 17% | 7% | 2% | 32% | 1% | 23% | 1% | 1% | 1% | 54%; 66% |
| `finale` | 17% | 6% | 26% | 3% | 2% | 31% | 0% | 15% | 0% | 0% | 0% | 71%; 90% |

### Authority nodes: shares of all cores, until 90% of the relays were done

| phase | computing | sending, in calls | sending, outside Postern | disk | stolen | idle, for one thread | idle, for messages | idle, for a thread | idle, for the disk | idle, for a fault | the busiest thread ran: median; most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 9% | 4% | 7% | 1% | 2% | 19% | 21% | 33% | 3% | 0% | 14%; 60% |
| `fill` | 1% | 0% | 2% | 0% | 0% | 3% | 48% | 45% | 0% | 0% | 2%; 7% |
| `connect` | 1% | 0% | 1% | 0% | 0% | 4% | 54% | 39% | 0% | 0% | 2%; 10% |
| `steady` | 1% | 0% | 2% | 0% | 0% | 4% | 45% | 47% | 0% | 0% | 2%; 9% |
| `lead-in` | 2% | 0% | 2% | 0% | 1% | 4% | 47% | 45% | 0% | 0% | 2%; 10% |
| `incident` | 7% | 1% | 3% | 0% | 4% | 8% | 34% | 42% | 0% | 0% | 3%; 28% |
| `recovery` | 3% | 1% | 3% | 0% | 4% | 9% | 39% | 42% | 0% | 0% | 3%; 26% |
| `muster` | 1% | 1% | 2% | 0% | 2% | 4% | 43% | 46% | 0% | 0% | 3%; 9% |
| `redial` | 1% | 0% | 2% | 0% | 2% | 5% | 35% | 22% | 0% | 32% | 3%; 15% |
| `return` | 15% | 2% | 2% | 0% | 0% | 12% | 21% | 47% | 0% | 2% | 7%; 52% |
| `finale` | 10% | 1% | 2% | 0% | 0% | 12% | 12% | 63% | 0% | 0% | 5%; 45% |

### Drivers: shares of all cores, until 90% of the relays were done

| phase | computing | sending, in calls | sending, outside Postern | disk | stolen | idle, for one thread | idle, for messages | idle, for a batch | idle, for a thread | idle, for a fault | the busiest thread ran: median; most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 11% | 3% | 7% | 0% | 6% | 19% | 23% | 27% | 5% | 0% | 27%; 36% |
| `fill` | 22% | 4% | 8% | 0% | 11% | 25% | 19% | 9% | 0% | 0% | 42%; 77% |
| `connect` | 3% | 1% | 5% | 0% | 1% | 6% | 74% | 10% | 0% | 0% | 7%; 10% |
| `steady` | 4% | 1% | 6% | 0% | 1% | 12% | 76% | 0% | 0% | 0% | 13%; 18% |
| `lead-in` | 4% | 1% | 6% | 0% | 1% | 11% | 77% | 0% | 0% | 0% | 13%; 17% |
| `incident` | 16% | 4% | 14% | 0% | 8% | 21% | 38% | 0% | 0% | 0% | 35%; 83% |
| `recovery` | 1% | 1% | 2% | 0% | 1% | 3% | 75% | 16% | 0% | 0% | 3%; 6% |
| `muster` | 23% | 5% | 15% | 0% | 1% | 25% | 31% | 0% | 0% | 0% | 44%; 53% |
| `redial` | 10% | 3% | 14% | 0% | 3% | 21% | 49% | 0% | 0% | 0% | 30%; 39% |
| `return` | 7% | 3% | 11% | 0% | 3% | 17% | 60% | 0% | 0% | 0% | 22%; 27% |
| `finale` | 14% | 5% | 24% | 0% | 3% | 25% | 26% | 0% | 0% | 3% | 48%; 59% |

### The last relays, if over a second late, in their last 30 s

| phase | relay | done at, s | bundles, over the median | processor, over the median | stolen | its busiest thread ran | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fill` | `relay:north:4` | 131.2 | 1.0 | 0.67 | 0% | 34% | a slower machine |
| `fill` | `relay:north:2` | 131.2 | 0.9 | 1.10 | 1% | 39% | waiting for others |
| `muster` | `relay:south:4` | 61.7 | 1.0 | 0.59 | 18% | 79% | a slower machine |
| `muster` | `relay:south:0` | 61.3 | 1.1 | 0.70 | 2% | 66% | a slower machine |

### Where the slowest 1% of reconnects waited, if their p99 is over a second

| phase | relay | part of their wait | bundles, over the median | processor, over the median | stolen | its busiest thread ran | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `incident` | `relay:west:0` | 33% | 0.5 | 1.13 | 18% | 98% | one thread was full |
| `incident` | `relay:south:1` | 33% | 0.6 | 0.81 | 6% | 62% | a fault (pause, resume) |
| `incident` | `relay:north:0` | 21% | 1.2 | 1.11 | 0% | 64% | a fault (rollback, start) |
| `incident` | `relay:south:0` | 3% | 0.2 | 0.70 | 2% | 26% | a fault (kill, start); a slower machine |

### The slowest 1% of reconnects, by the most custodians that were under a fault at once

| phase | custodians | reconnects | median, s | longest |
| --- | --- | --- | --- | --- |
| `incident` | 0 | 101 | 4.18 | 6.24 |
| `incident` | 1 | 116 | 11.40 | 25.73 |
| `incident` | 2 | 33 | 4.65 | 7.11 |
| `muster` | 0 | 725 | 0.87 | 3.57 |
| `redial` | 0 | 1 | 0.49 | 0.49 |
| `redial` | 1 | 924 | 0.51 | 0.92 |

### What made phones try again

| phase | handshakes | setbacks |
| --- | --- | --- |
| `fill` | 515,213 | `redirected` 6,011, `dismissed: busy` 3,832, `resubmit` 14, `body_missing` 4 |
| `connect` | 20,313 | `redirected` 313 |
| `lead-in` | 5,178 | `resubmit` 214, `directory_behind` 109 |
| `incident` | 113,330 | `dismissed: busy` 13,775, `delayed: checkpoint_stale` 13,094, `resubmit` 7,475, `redirected` 3,702, `delayed: not_whole` 3,027, `dismissed: not_custodian` 2,409, `dismissed: sender_revoked` 704, `recipient_revoked` 452, `directory_behind` 206, `delayed: no_second_zone` 156, `no_second_zone` 115, `dismissed: starting` 79, `body_missing` 1 |
| `recovery` | 14,602 | `dismissed: not_custodian` 1,279, `redirected` 1,279, `dismissed: busy` 103, `delayed: not_whole` 2 |
| `muster` | 142,541 | `resubmit` 10,169, `redirected` 7,340, `dismissed: busy` 7,008, `recipient_revoked` 63 |
| `redial` | 209,654 | `dismissed: busy` 32,965, `redirected` 2,357, `resubmit` 64, `body_missing` 1 |
| `return` | 59,236 | `dismissed: busy` 15,757, `delayed: no_second_zone` 322, `redirected` 81, `dismissed: starting` 1, `resubmit` 1 |
| `finale` | 40,419 | `dismissed: busy` 25,509, `dismissed: sender_revoked` 6,075, `redirected` 785 |

### Each relay: the share that was stolen; the cores that its serving thread used; those of all its threads

| relay | processor, over the median | `incident` | `muster` | `redial` |
| --- | --- | --- | --- | --- |
| `relay:north:0` | 1.11 | 0%; 0.50; 0.96 | 0%; 0.42; 0.71 | 1%; 0.44; 0.66 |
| `relay:north:1` | 0.58 | 0%; 0.38; 0.63 | 0%; 0.41; 0.75 | 1%; 0.40; 0.61 |
| `relay:north:2` | 1.10 | 6%; 0.53; 0.95 | 8%; 0.54; 0.92 | 5%; 0.51; 0.75 |
| `relay:north:3` | 1.12 | 15%; 0.57; 0.99 | 4%; 0.47; 0.81 | 2%; 0.41; 0.62 |
| `relay:north:4` | 0.67 | 28%; 0.61; 1.04 | 16%; 0.54; 0.93 | 10%; 0.50; 0.76 |
| `relay:south:0` | 0.70 | 2%; 0.19; 0.46 | 2%; 0.48; 0.81 | 3%; 0.60; 0.88 |
| `relay:south:1` | 0.81 | 6%; 0.47; 0.92 | 1%; 0.45; 0.77 | 1%; 0.54; 0.81 |
| `relay:south:2` | 1.10 | 1%; 0.51; 0.89 | 0%; 0.35; 0.60 | 0%; 0.43; 0.64 |
| `relay:south:3` | 0.73 | 5%; 0.57; 0.99 | 3%; 0.45; 0.76 | 3%; 0.56; 0.83 |
| `relay:south:4` | 0.59 | 28%; 0.61; 1.06 | 18%; 0.50; 0.85 | 10%; 0.59; 0.87 |
| `relay:west:0` | 1.13 | 18%; 0.81; 1.29 | 1%; 0.62; 1.00 | 1%; 0.00; 0.00 |
| `relay:west:1` | 1.00 | 12%; 0.67; 1.21 | 15%; 0.56; 0.96 | 1%; 0.00; 0.00 |
| `relay:west:2` | 1.12 | 23%; 0.69; 1.20 | 33%; 0.60; 1.02 | 8%; 0.00; 0.00 |
| `relay:west:3` | 1.06 | 0%; 0.37; 0.67 | 0%; 0.38; 0.66 | 1%; 0.00; 0.00 |
| `relay:west:4` | 0.64 | 1%; 0.00; 0.00 | 15%; 0.51; 0.89 | 9%; 0.00; 0.00 |

## The quarter again

The first quarter led to changes in [how heirs are filled](proofs-in-place-of-waits.md#heirs-in-the-incident), where long mailboxes go, and how soon a phone asks the way. **Did they mend what it found, and what is the tail now?**
`0012d5bd` played the same steps twice on one new set of 27 machines: first with a new seed, and then with the first quarter's. The relays' processors differed by a factor of 2.0. Nothing was profiled.
In each run, all 54 parts of the history passed the fleet's checker. The second checker was not run. Both runs together took about 74 core-hours.

| p99 (longest), s | `62b26b7d`, seed 81025 | `0012d5bd`, seed 81536 | `0012d5bd`, seed 81025 | target |
| --- | --- | --- | --- | --- |
| **The incident: reconnect** | 3.52 (25.7) | **1.36 (5.3)** | **5.08 (39.3)** | 1 (5) |
| The same, median | 0.36 | 0.17 | 0.23 | |
| Accept | 0.71 (5.4) | 0.47 (2.2) | 0.88 (7.4) | 1 |
| Live delivery | 1.91 (33.5) | 0.79 (11.1) | 4.86 (30.0) | 2 |
| The muster: reconnect | 0.74 (3.6) | 1.0004 (9.8) | 0.73 (3.5) | 1 |
| Accept | 0.24 (0.84) | 0.30 (0.84) | 0.19 (0.49) | 1 |
| The redial: reconnect | 0.45 (0.92) | 0.44 (2.2) | 0.44 (2.4) | 1 |
| Accept | 2.28 (6.2) | 2.25 (5.6) | 2.06 (6.9) | 1.5 |
| Live delivery | 3.48 (14.2) | 3.97 (12.6) | 4.30 (12.6) | |
| The revocation commits, s | 12.2 | 11.6 | 10.8 | 12 |
| Repair after the incident, s | 86 | 90 | 67 | |
| Stolen in the incident: the relays' mean; from the heir `west:0` | 10%; 18% | 4%; 9% | 9%; 56% | |
| Delays as `not_whole` in the incident | 3,027 | 11 | 5,624 | |
| Dismissals as `busy`: muster; redial; finale | 7,008; 32,965; 25,509 | 22,350; 3,905; 127 | 20,251; 5,911; 6 | |

**The incident misses its target in both runs, and the heir's tail is not mended.** It was gone while the heir had its cores. It came back, worse than before, when the heir's host took over half of them.

### The incident's slowest 1%

With seed 81025, all 250 took over 5 s, and 242 had `west:0` as a custodian.

| seed 81025 | phones |
| --- | --- |
| They were told `not_whole`. 166 of them had `north:0`, `south:1` and `west:0` | 182 |
| Others. 60 had `west:0`, and 46 ended in seconds 26 to 34, just after `north:0` restarted | 68 |

- **A starved heir is never filled, and keeps its partitions.** `west:0` lost 56% of its cores to its host. From second 9 on it repaired 600 to 4,500 bundles a second, and had 208 partitions that were not whole until second 55, and 203 at second 75.
  That is the cost of running one merge at a time while phones wait, or of the starved thread itself. This run cannot separate the two.
- **The relay on the old disk did not refill in time.** `north:0` restarted at second 21, and answered from about 25. When `south:1` hung at second 30, it still had 400 partitions that were not whole, and 104 at second 40. With the new seed it had 91 at second 29 and 8 at 34.
  So, as in the first quarter, the hung relay had the only whole copies, and 174 of the 182 ended after second 54, when it had started again. Refilling the most exposed partitions first was not enough. Why is not traced.
- **Phones go round in circles.** In the traces that we read, `west:0` sends a phone on as `busy` again and again, though its other custodians are hung or not whole. Other phones left a healthy southern relay after a second without mail, and came back to `west:0`. That may be because the southern relay was waiting for the heir, which is not traced.

With the new seed, `west:0` was whole by second 40 and `west:1` by 29. The serving thread of `west:0` used at most 0.7 of a core, and none of the 250 was told `not_whole`. They took over 1.36 s.

| seed 81536 | phones | longest, s |
| --- | --- | --- |
| Western phones that the north served while `south:1` hung | 125 | 3.0 |
| They came in seconds 50 to 62, as the faults ended | 75 | 2.7 |
| They had to ask the way while `south:1` hung, and took over 2 s | 12 | 5.3 |
| They came in the first rush | 4 | 1.8 |
| Others | 34 | 2.6 |


- **A phone whose only serving custodian is far away pays about a dozen round trips.** In seconds 30 to 50 `south:1` hangs, and two western relays are stale. A western phone with such a pair must use the north, 120 ms away. No northern relay that we looked at was full: the serving threads of `north:0` and `north:3` used 0.45 to 0.58 of a core.
  The median such phone in the tail waited 0.48 s for its handshake and 0.92 s for 550 bundles.
  The hung relay's kernel still accepts a connect, and is the nearer. So by `Search::next_hello_at` it gets the first hello, and the north's hello waits until that one is late. That would explain the 0.35 s by which the handshake exceeds a round trip.
  The mail's seven round trips are not explained. Western phones in the tail whose handshake with the north was quick took as long, 0.86 s for 770 bundles. Either the phone's credit, which begins at 28 KiB, or TCP's own window grows too slowly. The traces cannot tell which.
- **A phone that knows only former custodians still waits for seconds.** In the longest traces its western custodian was stale, its southern one hung, and `north:0` had given the mailbox up. It waited about 3 s for that relay's redirect, and then had its mail in a second.
  `north:0` took 105 handshakes of strangers a second throughout, which is its limit. So these phones most likely still queue behind the thieves.
- **Lines form as the faults end.** In seconds 50 to 62 the cut heals and two southern relays start. At about second 55, `west:0`, `north:0` and `north:3` had 84 to 247 drains waiting. 59 of these 75 phones were sent on as `busy`, and their mail then took a second. Why the lines form is not traced.

### The other phases

- **The redial is not mended.** Each run had about 5,000 accepts of over a second, all due in the first 14 s, and nearly all ended in the south. With the new seed, `south:4` went from 5,300 phones to 12,000, while `north:1` stayed near 6,200. The longest reconnect has grown from 0.9 s to over 2, which is not traced.
- **Phones with no mail are hardly sent on any more,** as the finale shows. But the muster has three times as many dismissals as before.
- **The muster missed by under a millisecond with the new seed.** 420 of its slowest 725 phones were on one driver, whose host took 30% of its cores. The longest had 20,808 bundles at `south:4`, whose host took 42%, and was never sent on.
- With seed 81025, the driver counted 271,300 accepts and 271,299 deliveries in the redial, where the other runs' counts were equal. The checker found no broken promise. A separate search of the history found a delivery for every bundle that was accepted from the first second of the redial on. The difference in the counts is not explained.

### Next leads

1. Play the incident on one machine with the heir held to under half of its CPU. Then move a starved heir's unfilled partitions to another relay, and find why the restarted relay refills the exposed ones so late.
2. Do not send a phone on as `busy` when no other custodian can serve it.
3. Count the round trips of one drain of 550 bundles at 120 ms, with no load. One machine can do that. Every round trip saved there comes off most of the better run's tail.
4. Greet a second custodian sooner when another has just said that it is stale.
5. Let a former custodian answer a known phone's call with a redirect, outside the strangers' line.
6. Spread a dead zone's phones over both other zones.

### What these runs cannot say

- The two runs differ in their seed and in what the hosts took, so they do not prove that the host made the difference. In the worse incident, three drivers also lost 24 to 39% of their cores. The drivers' lag had a p99 of 63 ms.
- `62b26b7d` did not play on these machines, and many changes lie between the builds. So no figure here is the gain or the cost of one change.
- A trace keeps only a reconnect's first steps, so most of the longest waits are not broken down.
- The first history was checked on the drivers while the second run's nodes started. That check ended before any phone enrolled.

## The whole target

The quarters gave each relay its share of the phones, but not of the thieves, the grants or the peers, and their faults covered four times the share of the mailboxes.
**With all 400,000 phones on 60 relays, which targets does 0.7.0 meet, what do the slowest phones wait for, and what does a node need?** Only 60 relays and 3 authority nodes of four cores, with 36 drivers of eight, can answer that. It is also the first history from separate machines that the second checker reads.

`0e53486da` played it once with seed 81710, by the quarters' steps. That took 29 minutes and 260 core-hours. [The manual](../docs/performance.md#the-incident-on-separate-machines) has the figures and the stolen CPU.
All 216 parts of the history passed the fleet's checker. The second checker passed the 54 parts that it had finished when the machines were given back. It first needed an index, since it went through every phone's comings and goings for each reported edge.

**The incident and the muster miss, and their p99 measure the drivers.** Hosts took 40 to 60% of several drivers' cores, whose phones' mail then lay unread for seconds.
Four such drivers had 838 of the incident's slowest 1,000 phones. Two had all 2,900 of the muster's, and 26,100 of its 26,900 accepts of over a second. So 11,000 phones are too many for eight cores on such hosts.

**The drivers that kept up miss too.** We count those whose own lag had a p99 of under 50 ms. The first driver's own figures are not kept apart, so it is left out.

| | such drivers | their own reconnect p99, s: least; median; most | their accept p99: median |
| --- | --- | --- | --- |
| The incident | 27 | 1.1; 1.3; 1.9 | 0.53 |
| The muster | 24 | 0.85; 1.2; 1.6 | 0.36 |
| The redial | 31 | 0.59; 0.71; 1.2 | 1.7 |

### The incident's slowest 1%, on those drivers

| what they waited for | phones | over 5 s | median, s | longest |
| --- | --- | --- | --- | --- |
| They were sent on as `busy`. Most were due in the first 20 s | 342 | 3 | 1.6 | 22.5 |
| Their custodians were the relay on the old disk, the one that hung, and `west:10` | 159 | 49 | 4.4 | 8.1 |
| Nothing went wrong, but their mail came slowly. Most came in the first rush | 131 | 0 | 1.5 | 4.6 |
| They were told `checkpoint_stale`. The longest knew no other present custodian | 61 | 15 | 1.8 | 22.4 |
| They had to ask the way. Most knew only former custodians | 45 | 26 | 7.9 | 192 |

- **Sending on costs more than it saves.** In the muster it was 1,544 of the slowest 1,925 phones. A typical one is told `busy` at once by its own zone, and then takes 1.2 s from a zone that is 120 ms away. Relays have [since learnt to count that distance](the-price-of-distance.md).
- **With one relay hung and one refilling, the third stalls.** In the traces that we read, `west:10` welcomed the phone, and then sent no mail for 1 to 4 s. The phone dialled `north:0`, which sent it on three or four times, though nobody else could serve it. `west:10` had no line, and its serving thread used 0.55 of a core. We think that it was waiting for its two peers, but have not traced that.
- **The longest waits were behind the thieves.** That is [custody-1660](bugs/custody-1660-all-custodians-are-former-ones.md), and it is fixed.
- **The heir's tail did not show.** Phones were told `not_whole` 9 times, against thousands in two of the quarters.
- Starved drivers had 8,200 of the 13,400 accepts of over a second. One sender had 1,800, in [a stall of 46 s](bugs/phone-1661-a-few-phones-stall-for-a-minute.md). No other accept took over 10 s.
- Half of the live deliveries of over 2 s had waited for their accept. Over half went to two recipients, which we take for hubs, and about half were due just after the death or the restart.

In the redial, 47% of the accepts of over a second, and 90% of the live deliveries of over 2 s, were due in the first 10 s. The longest were due in the very first second. The other slow accepts came in bursts, and three relays had a quarter of them all.
The lists of slow bundles lack about a tenth of the history.

### The revocation

Revoking 30,000 phones took 19.9 s, where 0.6.0 took 9.7 s. The relays that we looked at applied it within a second. It commits once the leases of the relays that are cut off have run out, at about second 20 of the incident.
From second 20 to 30 the leader's helper threads then used a whole core, and the answer came at second 29.9. By reading, it waits for each phone's signed card to reach the relays, and for up to a lease more if some relay is silent. Which of those two took the 10 s is not traced. Neither lets a revoked phone collect.

### What this run cannot say

- It is one run, on hosts that took more than in the quarters. So it does not compare builds.
- Fixes that came after `0e53486da` are not in it.
- The incident's `settle` took 130 s for one phone. Repair went on meanwhile, so `recovery` says nothing about its length.

### Its tables

#### Time, in seconds

| phase | took | limit | by its schedule | by the cores | by the disks | half of the relays done | 90% | the last | the tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 282 |  |  |  |  |  |  |  |  |
| `fill` | 415.9 | 35.4 | 0.0 | 29.2 | 35.4 | 145.9 | 266.3 | 266.3 | 0.0 |
| `connect` | 11.8 | 10.0 | 10.0 | 0.1 | 0.0 | 10.1 | 10.1 | 10.5 | 0.4 |
| `steady` | 61.7 | 60.0 | 60.0 | 0.2 | 0.1 | 60.1 | 60.1 | 60.2 | 0.1 |
| `lead-in` | 66.3 | 66.0 | 66.0 | 0.2 | 0.1 | 66.1 | 66.2 | 66.3 | 0.1 |
| `incident` | 205.8 | 75.0 | 75.0 | 1.4 | 3.8 | 75.1 | 75.3 | 205.4 | 130.1 |
| `recovery` | 2.6 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| `muster` | 84.1 | 60.0 | 60.0 | 2.6 | 7.1 | 81.4 | 82.6 | 83.8 | 1.2 |
| `redial` | 67.9 | 60.0 | 60.0 | 0.4 | 0.1 | 60.5 | 60.9 | 61.3 | 0.4 |
| `return` | 24.9 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| `finale` | 77.7 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| All phases | 1019 | 366 |  |  |  |  |  |  |  |

#### Relays: shares of all cores, until 90% of the relays were done

| phase | computing | sending, in calls | sending, outside Postern | disk | stolen | idle, for one thread | idle, for messages | idle, for a batch | idle, for a thread | idle, for the disk | idle, for a fault | the busiest thread ran: median; most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 2% | 1% | 6% | 1% | 7% | 12% | 67% | 1% | 4% | 0% | 0% | 14%; 25% |
| `fill` | 8% | 2% | 13% | 5% | 9% | 25% | 26% | 10% | 1% | 0% | 0% | 41%; 65% |
| `connect` | 5% | 2% | 12% | 5% | 11% | 22% | 33% | 1% | 9% | 1% | 0% | 33%; 73% |
| `steady` | 5% | 2% | 14% | 5% | 13% | 20% | 17% | 20% | 5% | 1% | 0% | 31%; 65% |
| `lead-in` | 4% | 2% | 14% | 3% | 16% | 21% | 17% | 19% | 1% | 0% | 2% | 36%; 65% |
| `incident` | 11% | 4% | 21% | 3% | 13% | 24% | 1% | 18% | 0% | 0% | 2% | 54%; 91% |
| `recovery` | 7% | 3% | 11% | 4% | 15% | 21% | 6% | 27% | 5% | 0% | 0% | 36%; 77% |
| `muster` | 13% | 4% | 23% | 5% | 14% | 26% | 0% | 14% | 0% | 0% | 0% | 65%; 88% |
| `redial` | 8% | 2% | 19% | 3% | 11% | 19% | 0% | 13% | 0% | 0% | 24% | 52%; 82% |
| `return` | 13% | 3% | 15% | 6% | 17% | 27% | 0% | 17% | 1% | 0% | 0% | 61%; 84% |
| `finale` | 10% | 3% | 16% | 5% | 15% | 25% | 3% | 24% | 0% | 0% | 0% | 47%; 76% |

## The whole target again

The first run's p99 measured starved drivers, and three fixes have followed it.
**With 60 drivers in place of 36, which targets does the final code meet? Are the waits behind the thieves gone, and does the stall recur?** Neither showed in a quarter of the fleet, so this needs the whole of it.

`59496da5d` played it once with seed 91847, with the same workload and the same set-up of the relays. That took 30 minutes and 354 core-hours. The drivers also listed their stuck sockets every 8 s.
All 240 parts of the history passed the fleet's checker, and the second checker passed the 114 that it finished. [The manual](../docs/performance.md#the-incident-on-separate-machines) has both runs' figures.

**No reconnect target is met, and the incident is worse than in the first run.** This time the drivers are not the cause: the 41 that kept up had a p99 of 4.2 to 24 s of their own, with a median of 9.1.
Hosts took 22% of the relays' cores in the incident, against 14%, and the relay that lost the most was one that the faults leave alone with its mailboxes.

### The incident's slowest 1,000 phones

| their custodians | phones | median, s | longest |
| --- | --- | --- | --- |
| `west:0`, which was starved, `north:0` on its old disk, and the dead `south:0` or its heir | 682 | 35 | 65 |
| `west:1`, which was cut off, a southern relay that was dead or hung, and `north:9` or `north:1` | 316 | 12 | 20 |
| Others, whose custodians were not recorded | 2 | | 18 |

- **One starved relay held up all its mailboxes.** `west:0` lost 62% of its cores throughout, and its serving thread got half a core. From second 8 to 74 it handed over 3,400 bundles a second, where `north:0` handed over 15,000 while it served. Up to 496 drains waited in its line, for up to 12 s.
  It was also an heir of `west:19`, with 38 partitions that were not whole from the first second to the last. That is [custody-1380](bugs/custody-1380-heirs-in-the-incident.md), and the quarter's worse run had it too.
- **Its peers could not take the load.** `north:0` was down to 50 partitions that were not whole within 10 s of its restart. It then stayed above 30 until second 77, and repaired 170 bundles a second in the mean. We think that `west:0` had the only whole copies of those, but no metric names them.
  The mending of [a restart beside a starved heir](proofs-in-place-of-waits.md#a-restart-beside-a-starved-heir) was in this build. It is for an heir that lacks the mail, and does not help if the starved relay is the one that has it.
- **Phones went round in circles.** All 682 were sent on as `busy`. In the traces that we read, `north:0` and the southern heir welcome a phone and send no mail for a second. `west:0` sends it on several times, and serves it in the end.
- **A phone with one serving custodian waited for that one.** `north:9` lost 24% of its cores, and had up to 326 drains waiting. In the traces, its mail took 7 s or more, or the phone kept trying the other two. Why the mail took longer than that relay's line, which never passed 2 s in the samples that we read, is not traced.
- **Sends suffered with them.** There were 43,800 accepts of over a second, and 36,714 refusals as `no_second_zone`. They ended most often at `west:0`, `north:9` and `south:9`. We have not traced one. The repair after the incident took 153 s.
- **The waits behind the thieves did not show** among the slowest, since all of those had one of the two groups of custodians above or dialled them. A wait of under 8 s could hide below them.

### The other phases

- **The muster's p99 fell from 10.2 to 1.7 s, which we put down to the added drivers.** Four drivers, whose hosts took half of their cores, still had 70% of the slowest phones. The 56 others had 0.99 to 1.8 s, with a median of 1.2 as before. Two thirds of their slowest were sent on as `busy`.
  So [counting the distance](the-price-of-distance.md) shows no gain here, though the relays had less CPU than in the first run.
- **The redial's p99 rose from 0.96 to 3.8 s.** Of its slowest 3,700 phones, 3,694 were due in the first 10 s. 3,111 had a custodian among `south:7`, `south:14`, `south:18` and `north:13`, which lost 46 to 58% of their cores. Their longest step was the wait for the verdict, which needs the one other custodian that is left.
- The revocation took 15.5 s.
- **The stall recurred** in the finale. [Its file](bugs/phone-1661-a-few-phones-stall-for-a-minute.md) has what both runs show.

### What the two runs cannot say

- Code, seed, hosts and the number of drivers all changed. So they cannot say whether the later code made the incident or the redial worse. Only turns on the same machines could.
- The lists of slow bundles lack part of the history.

### Next leads

1. Play the incident on one machine with `west:0` held to under half of its CPU, and with both builds in turn. Then let a starved relay that has the only whole copy refill a healthy peer before it serves drains.
2. Do not send a phone on as `busy` to a custodian that is not whole.
3. Keep the steps of a connected phone that is delayed, as the driver does for a reconnect.

### The second run's tables

#### Time, in seconds

| phase | took | limit | by its schedule | by the cores | by the disks | half of the relays done | 90% | the last | the tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up | 350 |  |  |  |  |  |  |  |  |
| `fill` | 256.9 | 35.4 | 0.0 | 29.2 | 35.4 | 144.1 | 151.2 | 151.4 | 0.2 |
| `connect` | 11.1 | 10.0 | 10.0 | 0.1 | 0.0 | 10.1 | 10.1 | 10.7 | 0.6 |
| `steady` | 61.5 | 60.0 | 60.0 | 0.2 | 0.1 | 60.1 | 60.1 | 60.2 | 0.1 |
| `lead-in` | 66.3 | 66.0 | 66.0 | 0.2 | 0.1 | 66.1 | 66.2 | 66.2 | 0.1 |
| `incident` | 88.4 | 75.0 | 75.0 | 1.4 | 3.8 | 75.2 | 75.4 | 88.1 | 12.6 |
| `recovery` | 154.6 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| `muster` | 68.0 | 60.0 | 60.0 | 2.6 | 7.1 | 63.2 | 66.0 | 67.6 | 1.6 |
| `redial` | 68.2 | 60.0 | 60.0 | 0.4 | 0.1 | 60.8 | 61.5 | 62.0 | 0.4 |
| `return` | 28.5 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| `finale` | 101.6 | 0.0 | 0.0 | 0.0 | 0.0 |  |  |  |  |
| All phases | 905 | 366 |  |  |  |  |  |  |  |

#### Where the slowest 1% of reconnects waited, if their p99 is over a second

| phase | relay | part of their wait | bundles, over the median | processor, over the median | stolen | its busiest thread ran | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `incident` | `relay:west:0` | 50% | 0.5 | 0.98 | 62% | 98% | a slower machine; one thread was full |
| `incident` | `relay:north:0` | 12% | 1.0 | 1.31 | 4% | 64% | a fault (rollback, start) |
| `incident` | `relay:south:9` | 8% | 1.4 | 0.87 | 4% | 68% | waiting for others |
| `incident` | `relay:north:9` | 7% | 0.9 | 1.05 | 24% | 86% | a slower machine; one thread was full |
| `muster` | `relay:west:3` | 6% | 0.5 | 0.93 | 54% | 92% | a slower machine; one thread was full |
| `muster` | `relay:west:10` | 5% | 0.5 | 1.04 | 62% | 91% | a slower machine; one thread was full |
| `muster` | `relay:west:17` | 4% | 0.5 | 0.97 | 54% | 92% | a slower machine; one thread was full |
| `muster` | `relay:north:8` | 4% | 1.0 | 0.97 | 18% | 67% | waiting for others |
| `redial` | `relay:south:7` | 13% | 0.4 | 0.87 | 58% | 95% | a slower machine; one thread was full |
| `redial` | `relay:south:16` | 11% | 1.4 | 0.83 | 4% | 66% | waiting for others |
| `redial` | `relay:south:13` | 10% | 1.3 | 1.38 | 7% | 75% | waiting for others |
| `redial` | `relay:south:14` | 10% | 0.8 | 0.91 | 45% | 92% | a slower machine; one thread was full |

## Slow machines on one, after the workers and the choice of a custodian

`bench/muster slow --seed 7301` on one machine, three runs of each build in turn. That build also had a wider first placement, which has since been taken back. [The manual](../docs/performance.md#the-whole-fleet-on-slow-machines) has a later build's figures.

| median | 0.6.0 | the build |
| --- | --- | --- |
| Reconnect p50; p99, s | 41; 90 | 0.11; 11.4 |
| The muster's length, for 60 s scheduled | 144 s | 67 s |
| Cores that a relay used, of 1.2 | 0.37 | 0.45 |
| Relays' disks at the end | 29 GB | 36 GB |

Both changes were timed together, so this does not say what each gains. A relay still uses little over a third of its cores.
In the two quiet runs, the slowest 1% waited a mean of 16 and 23 s at the slowest relay, and under 0.2 s at any other. So the next gain is to move those phones, or never to let them start there. The disks are larger only because [the run ends sooner](halving-the-work.md#the-larger-disks).
