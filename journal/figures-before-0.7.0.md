# Figures before 0.7.0

The manual gave these until [later runs](../docs/performance.md) replaced them.

## The incident on one machine

`harrowgate` with seed 4108 on nine relays, without its last phase, ran three times for each build, in turn, on 32 AMD EPYC cores with a warm cache. One driver played both.
The histories of `35343266` passed their check; the others were not checked. Before each run, `bench/peers --trials large --runs 1` compared Postern with Valkey.

| each run | `ed880684` | `35343266` | target |
| --- | --- | --- | --- |
| **Reconnect to caught up, p99, ms** | 1,619, 934, 875 | **130, 154, 124** | 350, met |
| The same, longest, s | 4.9, 4.3, 3.1 | 0.4, 0.4, 0.6 | 5, met |
| Sends until accepted, p99, s | 6.7, 6.7, 5.4 | 0.71, 0.13, 0.13 | 1, met |
| Deliveries a second, over Valkey's | 0.38, 0.42, 0.45 | 1.53, 1.40, 1.70 | 2, **missed** |
| Servers' CPU for each, µs | 204, 189, 188 | 46, 46, 51 | 36, **missed** |

With seed 6109, three runs shortly after `7f26f81a` had a reconnect p99 of 132, 139 and 144 ms, and an accept p99 of 0.49, 0.17 and 0.77 s. Their histories were not checked.

With seed 7109, `--threads 48` and `--incident-only`, 0.5.0 took turns with a build that has most fixes of 0.6.0. Each had its own driver, and no history was checked. A run waited 6 to 120 s in all for the host's CPU.

| each run | `52c55964` | `f9dbc9b7` |
| --- | --- | --- |
| Reconnect to caught up, p99, ms | 177, 135, 162 | 168, 151, 210 |
| Sends until accepted, p99, s | 1.12, 0.20, 0.88 | 0.79, 0.50, 0.78 |
| The 3,000 revocations until committed, s | 9.2, 9.1, 9.1 | 9.1, 9.0, 9.1 |

With the phones' distance from each region, 0.6.0 had a reconnect p99 of 0.53 s, in one run whose history passed. If the cut, the death and the old disk all fall on one mailbox's three relays, as in `bench/one-triple`, it was 75 s. An unoptimized build of 0.7.0 had 1.1 s there in one run, and 2.7 s at most, with the old disk's start.
[Slow machines on one](slow-machines-on-one.md) has both runs.

Before 0.5.0, on a host that was short of CPU, five more runs had a p99 of 0.27, 0.46 and 14.9 s, and two did not end within seven minutes.

## The incident on separate machines

In `bench/machines`, each relay had four cores, 4 GB, 3,000 IOPS, 125 MiB/s and a cold cache, in regions 40 to 120 ms apart. **The incident's targets for waits are missed by far.**

| each run | 40,000 phones, six relays | 100,000, 15 relays | 400,000, 60 relays | target |
| --- | --- | --- | --- | --- |
| Build | `35343266` twice, `0b25a8f8`, about `6b7d28a6` | `df3368fa`, about `6b7d28a6` | `35343266` | |
| **Reconnect p99, s** | **68, 44, 43, 90** | **6.7, 6.2** | **21** | 1 |
| The same, p50 | 1.0, 0.6, 0.8, 0.9 | 0.16, 0.36 | 0.3 | |
| Accept p99, s | 38, 21, 9.4, 13 | 0.93, 3.3 | 20 | 1 |
| The revocation commits, s | 41, 41, 41, 42 | 9.6, 9.5 | 9.4 | 12 |
| A region fails and all redial, p99, s | | 0.47, 1.1 | 9.9 | 2 |
| History passed both checkers | All but the third, which was not checked | The second; the first was not checked | Not checked | |

In each column's last run, hosts took half or more of some machines' CPU. The driver of the largest could also stall once it fell behind.
Much of the tail is mailboxes whose three custodians are all under a fault. With six relays that is a quarter of them, and forces a wait of about 35 s.

## The whole fleet on slow machines

In `bench/muster`, 29,000 phones come online within a minute at nine relays, in regions 40 to 120 ms apart. In its scene `slow`, each relay has four cores of 0.3 of this machine's speed, and one relay's are of 0.12.
With seed 7301, release 0.6.0 took turns with a build of 0.7.0 on 32 AMD EPYC cores, under one driver. Every history passed. In the first run of 0.6.0 and the last of 0.7.0, the host took much of the CPU.
That build had the worker threads and the choice of the quickest custodian. It also had a wider first placement, which has since been taken back.

| each run | 0.6.0 | 0.7.0 | target |
| --- | --- | --- | --- |
| **Reconnect p99, s** | 206, 90, 89 | **9.6, 11.4, 16.8** | 1, **missed** |
| The same, p50 | 144, 38, 41 | 0.11, 0.11, 3.0 | |
| The same, longest | 223, 117, 111 | 29, 35, 40 | |
| Accept p99, s | 155, 58, 52 | 0.38, 0.45, 0.33 | 1, met |
| Live delivery p99, s | 171, 85, 76 | 0.39, 0.40, 0.35 | 1, met |
| Relays' CPU for a bundle, µs | 50, 25, 25 | 14, 15, 23 | 8, **missed** |

In the two quiet runs of 0.7.0, the slowest phones waited almost wholly at the slowest relay. The other scenes have figures only for 0.6.0:

| p99 (longest), s | reconnect | accept | live delivery |
| --- | --- | --- | --- |
| `free`: nothing is held, and a bundle takes 15 µs of the relays' CPU | 0.15 (0.72) | 0.10 (0.26) | 0.10 (0.19) |
| `crawling`: one relay has 0.08 of a core | 0.43 (1.4) | 4.7 (45) | 4.6 (56) |
| `overload`: each relay has two thirds of the CPU that it needs | 206 (232) | 148 (166) | 176 (195) |

## The incident on one machine, in turn with 0.6.0

In `bench/harrowgate --relays-per-zone 3 --regions --incident-only --seed 81109`, 10,000 of 40,000 phones reconnect to nine relays, in regions 40 to 120 ms apart. Meanwhile 3,000 phones are revoked and relays fail.
Release 0.6.0 took turns with `ba7f633f`, a build of 0.7.0, under one driver. The machine had 32 AMD EPYC cores and a warm cache, and all nodes shared its one disk. These runs stop after the incident, so no history was checked.

| each run | 0.6.0 | `ba7f633f` | target |
| --- | --- | --- | --- |
| **Reconnect p99, s** | 2.0, 2.0, 2.3 | **0.90, 3.8, 3.0** | 1, **missed** |
| The same, median | 0.14, 0.15, 0.13 | 0.12, 0.16, 0.13 | |
| The same, longest | 2.8, 2.8, 3.2 | 1.8, 6.5, 5.3 | 5, **missed** |
| Accept p99, s | 2.3, 2.4, 2.6 | 0.70, 7.9, 5.5 | 1, **missed** |
| Live delivery p99, s | 1.6, 1.6, 1.7 | 0.70, 3.1, 1.6 | 2, **missed** once |
| The revocation commits, s | 9.0, 9.0, 8.8 | 10.2, 9.4, 10.0 | 12, met |
| Time that the cores waited for their host, s | 45, 11, 8 | 14, 36, 5 | |

The newer build was the slower in two of the three turns. With another seed and on another machine, 0.6.0 had a reconnect p99 of 0.53 s. [The cause is not traced](bugs/custody-1381-a-late-tail-on-one-machine.md).

A later build, `ba24d4f7`, played the same seed once with its data in memory (`TMPDIR=/dev/shm`). Its reconnect p99 was 0.54 s and its longest 1.0 s. The p99 of accepts was 0.35 s, and that of live deliveries 0.47 s.

If the cut, the death and the old disk all fall on one mailbox's three relays, as in `bench/one-triple`, 0.6.0 had a p99 of 75 s.

## Slow machines, in turn with 0.6.0

In `bench/muster`, 29,000 phones come online within a minute at nine relays, in regions 40 to 120 ms apart. In its scene `slow`, each relay has four cores of 0.3 of this machine's speed, and one relay's are of 0.12.
Release 0.6.0 took turns with `0012d5bd`, a build of 0.7.0, with seed 91526 on 32 cores, and with the data in memory (`TMPDIR=/dev/shm`). Every history passed.

| each run | 0.6.0 | `0012d5bd` | target |
| --- | --- | --- | --- |
| **Reconnect p99, s** | 150, 105, 135 | **0.82, 0.71, 0.66** | 1, met |
| The same, p50 | 93, 48, 68 | 0.16, 0.14, 0.11 | |
| The same, longest | 174, 129, 160 | 7.3, 6.7, 4.6 | |
| Accept p99, s | 106, 73, 77 | 0.39, 0.36, 0.29 | 1, met |
| Live delivery p99, s | 126, 81, 89 | 0.32, 0.27, 0.34 | 1, met |
| Relays' CPU for a bundle, µs | 39, 29, 32 | 18, 19, 14 | 8, **missed** |
| Time that the cores waited for their host, s | 597, 68, 194 | 478, 283, 5 | |

The other scenes ran once each. `free` and `overload` have no figure for 0.7.0 at this size.

| p99 (longest), s | build | reconnect | accept | live delivery |
| --- | --- | --- | --- | --- |
| `free`: nothing is held, and a bundle takes 15 µs of the relays' CPU | 0.6.0 | 0.15 (0.72) | 0.10 (0.26) | 0.10 (0.19) |
| `crawling`: one relay has 0.08 of a core | 0.6.0 | 0.43 (1.4) | 4.7 (45) | 4.6 (56) |
| The same, in memory | `ba24d4f7`, of 0.7.0 | 0.44 (1.4) | 0.34 (2.4) | 0.25 (3.2) |
| `overload`: each relay has two thirds of the CPU that it needs | 0.6.0 | 206 (232) | 148 (166) | 176 (195) |

## Separate machines, before 0.7.0 played the whole target

The target is the `national` workload: 400,000 phones and 200 million queued bundles on 60 relays. In [`bench/machines`](../bench/README.md#the-incident-on-separate-machines), each relay has four cores, 4 GB, 3,000 IOPS, 125 MiB/s and a cold cache, in regions 40 to 120 ms apart.
Release 0.6.0 played all of it twice. `0012d5bd`, a build of 0.7.0, played a quarter of it twice, which gives each relay the same load. Every history passed the fleet's checker.

| p99 (longest), s | 0.6.0, 60 relays, first run | The second run | `0012d5bd`, 15 relays, seed 81536 | Seed 81025 | target |
| --- | --- | --- | --- | --- | --- |
| **The incident: reconnect** | 3.3 (50) | 3.8 (42) | **1.4 (5.3)** | **5.1 (39)** | 1 (5), **missed** |
| Accept | 1.9 (20) | 3.2 (38) | 0.47 (2.2) | 0.88 (7.4) | 1, met |
| Live delivery | 3.5 (20) | 12 (39) | 0.79 (11) | 4.9 (30) | 2, **missed** once |
| **Everyone comes online: reconnect** | 19 (68) | 2.4 (48) | 1.0 (9.8) | 0.73 (3.5) | 1, just **missed** once |
| Accept | 12 (67) | 2.4 (22) | 0.30 (0.84) | 0.19 (0.49) | 1, met |
| **A region fails and all redial: reconnect** | 2.0 (6.0) | 1.1 (3.7) | 0.44 (2.2) | 0.44 (2.4) | 1, met |
| Accept | 3.9 (12) | 3.2 (11) | 2.2 (5.6) | 2.1 (6.9) | 1.5, **missed** |
| The relays' CPU that hosts took in the incident: mean; most | | | 4%; 11% | 9%; 56% | |
| The same, while everyone came online | | 17%; 60% | 10%; 42% | 7%; 24% | |

The columns do not compare the builds, since the machines and the size differ. Processors differed by a factor of up to 2 within a run, and traffic crossed tunnels that used the machines' own cores.
In the runs of 0.7.0, the revocation took 11.6 and 10.8 s for a target of 12, and a relay reached 1.6 GB of memory and 6.8 GB of disk.
In the better incident, half of the slowest phones had only a distant relay left. In the worse one, nearly all had a relay that had just taken over a dead one's mailboxes, and whose host took over half of its CPU. [Where the time goes](where-the-time-goes.md#the-quarter-again) has the causes.

With 1,000 idle relays on 36 machines, no lease was over 2.5 s old, and a relay used 0.7% of a core. `postern revoke` took 2.2 s (2.9 at worst), for a target of 1.
[The journal](national-on-machines.md) has the method, and a power cut of every node that lost no accepted bundle.
