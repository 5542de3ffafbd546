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
