# Figures before 0.5.0

The runs on nine machines were of 0.3.0 or earlier.

## The incident on one machine

`bench/harrowgate --relays-per-zone 3 --incident-only --seed 3108 --history /dev/shm` ran three times for each build, in turn, on 32 AMD EPYC cores with a warm cache and no distance between zones.
The builds were `ebd3845c`, and `72fb0e94`, whose relays neither let work gather nor sort in small parts. Both had 1,024 partitions. The runs stop after the incident, so their histories are not checked.

| each run | `72fb0e94` | `ebd3845c` | target |
| --- | --- | --- | --- |
| **Reconnect to caught up, p99, ms** | 181, 10,306, 159 | **137, 281, 122** | 350, met |
| The same, p50 | 30, 342, 25 | 30, 37, 30 | |
| The same, longest, s | 0.8, 21.5, 0.6 | 0.6, 34.5, 0.5 | 5, **missed** once, with two custodians out |
| Sends until accepted, p99, s | 2.1, 5.8, 0.72 | 0.14, 0.48, 0.11 | 1, met |
| Cores used by all relays | 6.5, 6.2, 6.1 | 4.8, 5.4, 4.7 | |
| Largest relay, GB | 1.7, 1.6, 1.7 | 1.2, 1.2, 1.2 | |
| How long the cores waited for their host, s in all | 12, **1,078**, 24 | 28, **2,071**, 8 | |

Three more runs of `d5e52527` alone, with 4,096 partitions, had a reconnect p99 of 196, 122 and 122 ms, and none took over 0.8 s. Sends were accepted in 0.36, 0.09 and 0.08 s at p99.

Before each run of the table, `bench/peers --trials large --runs 1` [compared Postern with Valkey](../bench/README.md).

| each run | `72fb0e94` | `ebd3845c` | target |
| --- | --- | --- | --- |
| Thousand deliveries a second | 75, 80, 86 | 103, 67, 117 | |
| The same, over Valkey's | 0.97, 1.21, 1.20 | 1.49, 1.57, 1.54 | 2, **missed** |
| Servers' CPU for each, µs | 77, 71, 62 | 54, 73, 47 | 36, **missed** |
| Valkey's | 66, 78, 70 | 74, 102, 68 | |

## The incident on nine machines

| | |
| --- | --- |
| Workload | [`harrowgate`](../tools/fleet/README.md#the-workloads), without its last phase. 20 million bundles wait, and 5,000 more come each second. Within a minute 10,000 phones reconnect and 3,000 are revoked |
| Faults | One relay has died a minute before. A second is cut from the authority, a third dies in silence, and a fourth returns on an old disk |
| Relays | Nine machines of four cores. Each relay is held to 4 GB, 3,000 IOPS and 125 MiB/s, and its page cache is emptied two minutes before |
| Network | Three regions, with round trips of 40, 80 and 120 ms. Phones have fast links, and keep their stores in memory |
| Method | Three runs, with seeds 1 to 3. A wait counts from when its event was due, retries included. Each history was checked for loss, revocation, expiry, order and *caught up* |

| figure | median | range | target |
| --- | --- | --- | --- |
| **Reconnect to caught up, p99** | **1.22 s** | 1.20 to 1.34 | 1 s, **missed** |
| The same, p50 | 158 ms | 157 to 163 | |
| The same, longest | 4.0 s | 2.3 to 4.0 | 15 s, met |
| Sends until accepted, p99 | 4.9 s | 4.1 to 6.6 | |
| Afterwards, 29,000 phones reconnect at once: p99 | 7.7 s | 6.8 to 11.7 | |

Sends wait while two of a mailbox's three custodians are down.


## 0.4.0 against 0.3.0

0.4.0 is slower. Under a steady load its relays use about a quarter more CPU, and one device sends and collects small bundles at about two thirds of the rate.

| | |
| --- | --- |
| Workload | [`steady`](../tools/fleet/README.md#the-workloads) for 30 s: 4,000 devices send 5,000 bundles/s through 60 relays. Then the device library with its SQLite store, on loopback: 100,000 bundles of 256 B, eight of 16 MiB, and a hub with grants to and from 40,000 phones |
| Commands | `postern-fleet generate steady work --seed 1 --length 30s`, `postern-fleet run work --out out`, and `bench/device collect send largest hub` |
| Method | Release builds of `0e2f4912` (0.3.0) and `7c4d16bb` (0.4.0 before its last fixes, which are not timed), in turn, three runs each, with no warm-up run. One machine of 32 AMD EPYC cores and 125 GB. Every history of `steady` passed its check |
| Limits | Each part of `bench/device` had 60 s, so `hub` never reached its last figure, an order with a renewal to fetch. The cores waited longer for their host in the runs of 0.4.0: 12 to 38 s in all, against 2 to 8 s |

| median (range) | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Sends until accepted, p50, ms | 3.06 (2.92 to 3.08) | 3.35 (3.19 to 3.44) |
| The same, p99 | 10.0 (9.7 to 10.0) | 12.9 (12.8 to 13.3) |
| Live delivery, p99, ms | 6.1 (6.1 to 6.5) | 7.4 (7.3 to 7.4) |
| Cores used by all relays | 7.8 (7.6 to 8.0) | 9.6 (9.4 to 9.8) |
| Largest relay, MB | 54 (54 to 56) | 55 (55 to 58) |
| Committing a revocation, the median of ten, ms | 22 (21 to 22) | 29 (28 to 30) |
| Collecting in Rust, thousand bundles/s | 55.8 (55.4 to 56.4) | 38.4 (35.2 to 40.6) |
| The same in Python | 38.6 (37.4 to 44.1) | 22.3 (21.8 to 26.3) |
| Sending in Rust, thousand bundles/s | 20.0 (18.4 to 20.6) | 12.9 (12.3 to 14.9) |
| The same in Python | 15.4 (15.4 to 16.9) | 12.4 (11.4 to 12.9) |
| Sending bundles of 16 MiB, MB/s | 109 (107 to 115) | 101 (95 to 103) |
| Collecting them | 113 (106 to 117) | 112 (99 to 121) |
| A hub's order from a new process, ms | 357 (350 to 488) | 470 (466 to 528) |
| A hub's orders at rest, p99, ms | 4 (3 to 5) | 4 (4 to 5) |
| The same while its grants are renewed | 14 (14 to 15) | **95** (91 to 105) |
