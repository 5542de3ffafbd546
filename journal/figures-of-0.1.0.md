# The figures of release 0.1.0

These are the runs that release 0.1.0's docs reported, with their commit ids, as those pages had them. "Now", "today" and "still" below mean that release.
[`docs/performance.md`](../docs/performance.md) has the current figures.

## Against Valkey

`bench/peers` runs both on one job, in turn, and checks every message. It needs 12 cores and takes 15 minutes.

- Three nodes on loopback, each pinned to two cores, on one disk. The driver has the other cores.
- 10,000 mailboxes, each on its own TLS connection, get messages by Zipf's law (0.9) from 48 pipelined senders, eight for
  each mailbox. A message is fsynced on two nodes before its answer, then delivered, acknowledged and removed.
- Postern runs two relays and an authority node on each node, with every default. Bundles are sealed before the timed
  part and opened after it; receipts are signed within it. In the two fault trials the senders are the device library.
- Valkey 9.1 runs six shards with a server on every node, `appendfsync always`, `WAITAOF 1 1` and a node timeout of 1 s.
- Full speed is 10 s after 2 s of warm-up, with at most 8,192 messages unanswered and 20,000 undelivered. For reconnects,
  every mailbox has 100 messages of 1 KiB and all dial within 10 s; the time runs to the hundredth. A stall is the longest
  gap between accepts for any of the 12 busiest mailboxes at 5,000 messages/s.

Three runs of `bench/peers --runs 1 --supply 2200000` at commit `bcea3d3`, alternating with the [baseline](baseline.md), on an
otherwise idle virtual machine (32 AMD EPYC cores, 125 GB, ext4) whose host is shared. Ratios compare Postern's median with Valkey's, and are
above 1 where Postern is better.

| figure | Postern | baseline `0f77213` | Valkey | ratio | target |
| --- | --- | --- | --- | --- | --- |
| Thousand deliveries/s, 1 KiB | 118, 102, 160 | 87, 105, 132 | 76, 67, 83 | 1.56 | 2, **missed** |
| The same, 256 B | 202, 194, 195 | | 106, 95, 98 | 2.00 | 2, met with no margin |
| Server CPU a delivery, 1 KiB, µs | 43, 50, 36 | 60, 51, 43 | 66, 77, 61 | 1.53 | 2, **missed** |
| The same, 256 B | 28, 29, 30 | | 49, 56, 55 | 1.91 | 2, **missed** |
| Reconnect p50, ms | 2.5, 2.4, 2.2 | 4.0, 5.0, 2.9 | 2.9, 2.8, 3.0 | 1.19 | |
| Reconnect p99, ms | 4.5, 4.3, 3.8 | 40, 43, 33 | 24, 23, 26 | 5.5 | 2, met |
| Worst reconnect, ms | 13, 16, 11 | 78, 67, 60 | 52, 56, 57 | 4.4 | |
| Stall after `kill -9`, ms | 183, 223, 210 | | 1,903, 1,907, 1,953 | 9.1 | 10, **missed** |
| Stall with a node frozen, ms | 364, 382, 181 | | 1,554, 1,893, 2,000 | 5.2 | 1 s or less, met |

- The host's other tenants move the figures. The machine's cores waited 47, 87 and 3 s for the host's in the three runs, and the ratio
  of throughput at 1 KiB was 1.56, 1.52 and 1.92. At 256 B it was 1.91, 2.06 and 2.00, and Postern used up the supply after 9.1 to 9.7 s.
- One more run, at `514784b` on a second machine of the same kind, gave ratios of 2.09 and 2.01 for throughput, 1.97 and 1.91 for CPU, 8.7 for the
  stall after a kill, and **1.02 for reconnect p99**: 4.1 ms for both. So that target is met only where Valkey's tail is long, which we have not explained.
- At 1 KiB the ranges of Postern and the baseline overlap, so these runs do not show a gain in throughput or CPU beyond the noise.
- The baseline was timed by an older driver that does not grow its own descriptor table first, so part of its reconnect tail may be the driver's.
- At 1 KiB Postern wrote 405 to 676 MB/s, 16 to 28% of what that disk took from three plain writers. The baseline wrote 602 to 922 MB/s.
  [The processors are the limit](speed-against-valkey.md).

## When others misbehave or the authority is out

`cargo test --release -p postern --test cluster at_peak -- --ignored --nocapture --test-threads 1` has 500 pairs of devices
exchange 5,000 bundles/s of 1,000 B. These runs shared 32 cores with builds. Every promise held in them.

On three relays, 200 devices stop reading with 50 MB queued each, and one sender floods an offline device up to its quota and
keeps trying. Each phase lasts 8 s. The flood shows no cost, but the machine's noise is larger than any cost would be.

| run | the others' accept p99, ms: before | during the flood | stalled only | 8 s later | largest relay, MB: before, flood, end |
| --- | --- | --- | --- | --- | --- |
| Load average 80 to 95 | 1,348 | 905 | 1,206 | 454 | 49, 119, 123 |
| Load average 40 to 50 | 277 | 225 | 597 | 735 | 44, 106, 108 |

On six relays, all authority nodes are dead for 60 s. In one run at a load average of 55 to 80, the outage's 300,000 bundles were accepted
in 5.8 ms (p50) and 109 ms (p99), and no relay was killed or replaced. Those sent in the 10 s after it were delivered within 10.7 s.

Earlier runs with two driver threads at a load of 120 [did not keep up](dependable-tests.md): accept p99 was 5.9 s before
the flood and 4.3 s during it, and 41 s in the outage.

## The gate

`cargo run --release -p postern-gate --example check_speed`, one run of 5 million random checks on a busy machine of the same kind,
with one device in 13 and one grant in 100 revoked.

| grants | the check | with a look-up of the grant among all of them |
| --- | --- | --- |
| 500,000 | 32 ns | 488 ns |
| 5 million | 43 ns | 707 ns |

A relay holds only its own partitions' grants, and has the grant in hand when it checks. [The incident's page](#the-harrowgate-incident-on-one-machine) has three more runs of the check.

## The Harrowgate incident on one machine

40,000 devices, 500,000 grants, 60 relay processes, 20 million bundles queued and 5,000 more a second. Within one
minute 10,000 devices reconnect and collect 6.4 million bundles, 3,000 are revoked, and relays die, are cut off and
return on an old disk. [The fleet's manual](../tools/fleet/README.md) has the timetable.

```sh
bench/harrowgate --threads 48 --history /dev/shm   # 37 GB of disk, and 9 GB of history
bench/harrowgate --scale 0.1 --programs OTHER_TREE/target/release
bench/full-relay
```

**The reconnect target of 1 s is missed: p99 was 4.20, 1.24 and 0.77 s in three runs.** The nodes and all devices' cryptography
share 32 cores, and the storm needs nearly all of them. In every run each promise held, no send was refused and no reconnect was left unfinished.

Where the processor has AVX-512 IFMA, a build made in a checkout checks signatures with it, in about 21 µs in place of 31.
`cargo install --git` does not read `.cargo/config.toml`, and goes without.

### Full size

The first command above, at commit `cd2de6a`, on an otherwise idle virtual machine (32 AMD EPYC cores, 125 GB, one ext4 disk) whose host is
shared. Two runs of the [baseline](baseline.md) `0f77213` came between the three. Seed 1. Waits run from the scheduled moment.
Backlogs were mostly in the page cache, and the history was kept in memory.

| | target | runs 1, 2, 3 | baseline | verdict |
| --- | --- | --- | --- | --- |
| **Reconnect to caught up, p99, s** | 1 | **4.20, 1.24, 0.77** | 5.84, 1.77 | **Missed** in two of three |
| Median, s | | 0.49, 0.17, 0.14 | 0.68, 0.27 | |
| Worst, s | 15 | 12.4, 3.9, 3.4 | 15.5, 6.4 | Met |
| Reconnects with two custodians out, of 10,000 | | 5, 2, 125 | 88, 5 | |
| Their worst, s | | 6.6, 0.2, 2.1 | 4.6, 0.9 | |
| Accept p99 in the storm, ms | | 337, 116, 87 | 563, 159 | |
| Accept p99 when steady, ms | | 10.6, 9.0, 9.1 | 11.0, 9.2 | |
| In the purge, times that | 1.25 | 0.97, 1.14, 1.00 | 9.12, 6.89 | Met |
| Live delivery p99 when steady, ms | | 7.4, 6.7, 6.9 | 7.5, 6.7 | |
| In the purge, times that | 1.25 | 0.98, 1.03, 0.96 | 1.26, 1.20 | Met |
| Revoking 3,000, all relays healthy, ms | 100 | 50, 93, 57 | 163, 139 | Met |
| The same with silent relays, s | 11 | 8.7, 9.1, 8.9 | 8.8, 9.1 | Met |
| Gate check at 500,000 grants, ns | 100 | 57, 38, 38 | | Met |
| At 5 million | twice that | 62, 39, 40 | | Met |
| Largest relay in the storm, MB | 200 | 130, 132, 129 | 248, 269 | Met |
| In the whole run | | 149, 143, 138 | 261, 269 | |
| All relays' memory over the copies held, B | | 88, 88, 88 | 132, 133 | |
| Importing 500,000 grants, s | 20 | 8.1, 6.0, 6.7 | 8.6, 8.0 | Met |
| Oldest checkpoint during set-up, s | none late | 1.4, 1.1, 1.1 | | Met |
| Relays' disk at its largest, GB | 45 | 35.3, 35.3, 35.3 | 34.9, 35.0 | Met |
| Given back a minute after the purge, GB | | 3.1, 3.1, 2.9 | 4.1, 3.9 | |
| Relays' cores in the incident | | 9.0, 8.1, 7.8 | 10.1, 10.2 | |
| Devices' cores | | 15.1, 14.7, 14.2 | 15.0, 14.3 | |
| The whole run, s | | 486, 456, 460 | 466, 456 | |
| The machine's cores waited for the host's, s | | 124, 10, 10 | 100, 12 | |

- The first run of each had a busy host, as the last row shows. The two calm runs still fall on both sides of the reconnect target.
- The baseline is driven by an older device library, so its column differs in the devices too.
- Memory includes the supervisor. The 88 B count directories, sessions and fixed buffers too; [a full relay](#a-full-relay) shows what a bundle adds,
  and the targets for starting and for disk space.
- The grant import is the request alone; [`bench/authority`](../docs/authority.md) also waits for every custodian. A "silent" relay had been so for 1 to 2 s already.
- Placement decides whether one of the cut relays has just taken over the dead one's custody. That was not recorded for these runs.

**One more run,** at `514784b` with seed 4, on another idle machine of the same kind: reconnect p99 0.36 s, median 0.07 s and worst 2.4 s, with every
promise held. Its devices needed only 11.3 cores. Revoking took 62 ms, and accept p99 in the purge was **1.48** times the steady one (13.6 and 9.2 ms), a miss.

**A case that these runs seem not to have drawn.** Placement differs from run to run. About one time in five, the relay that
returns on an old disk shares partitions with the dead one. Their devices then get bundles but no *caught up* until the
dead one is back, up to 29 s later. By estimate that is 0.6% of the reconnects. At scale 0.1 it is far more, and one such run had a p99 of 27 s.

### A full relay

`bench/full-relay`: three relays that each hold every bundle, on a machine of the same kind that was busy with builds and tests.

| | target | measured |
| --- | --- | --- |
| All three start with 1 million bundles, until a device is caught up (cache warm) | 2 s | 0.59 to 0.89 s in six starts. 1.7, 2.6 and 3.9 s under a load average of 150 |
| Memory with none, 1 and 2 million | | 40, 83, 112 MB |
| For each bundle of the first million, and of the second | 32 B | **44**, 29 B |
| A twentieth (about 188 MB) is purged: space back after 4, 6, 8 and 10 minutes | all | 32, 70, 157, 190 MB |

The first million also pays for buffers of fixed size, such as the segment that the scrub is reading (8 MB) and the log's tail (4 MB).
Less than 0.5% of a segment [may stay](../crates/store/README.md#when-space-comes-back) after a purge.

## Regions, power cuts and large networks

### Method

Each machine was a virtual one with AMD EPYC cores and 4 GiB a core, set up by the [deployment guide](../docs/run-a-network.md) without systemd.
Round trips were 40 ms from north to south, 80 ms from south to west, and 120 ms from west to north. Processors may differ twofold between
machines, and an fsync took under a millisecond. Traffic went through tunnels with 60 KB packets, which took about twice the CPU that the relays did.

In the three sections below, authority machines had four cores. Drivers had eight, and each played devices of its own region; the operator was in the north. A script did the
workload's faults on its timetable, to within about a second. Each history was checked whole, [in parts](../tools/fleet/README.md#a-running-cluster-from-several-machines).
Every run that got past its set-up is listed, but for one that is in [the journal](separate-machines.md). Waits count from the scheduled moment.

```sh
postern-fleet generate harrowgate work --scale 10                                      # on each of N drivers; or scale 1, or steady
postern-fleet run work --out out --admin admin.toml --share I/N --meet driver0:7500    # at scale 10 also --threads 12
postern-fleet split out/history --parts N --into parts
postern-fleet check PART --clock-error 50ms --transit 70ms
```

### The incident in three regions

[Harrowgate](../tools/fleet/README.md#the-workloads) at full size, with each relay on its own machine of two cores, and nine drivers. The leader was in the west.

| figure | target | run 1 | run 2 |
| --- | --- | --- | --- |
| Build | | `12b8c26` | `460f778`, with devices that return to their zone |
| Relays | 60 | 54: six machines did not start | 60 |
| Steady accept p99 from north, south and west | 60, 60, 100 ms | 56, 56, 97 ms | 51, 51, 91 ms |
| The same during the purge | | **202, 84, 166 ms** | 51, 53, **108 ms** |
| The same during the incident, with some devices failed over | | **201, 166, 174 ms** | **132, 162, 173 ms** |
| Steady live delivery, p50 and p99 | | 5, 74 ms | 4, 93 ms |
| **Reconnect to caught up, p99** | 1.5 s | 1.10 s | 1.23 s |
| Median and worst | | 93 ms, 2.4 s | 88 ms, **30 s** |
| Revoking 3,000 devices, all relays healthy | 500 ms | 431 ms | 433 ms |
| The same with four silent | 11 s | 8.5 s | 9.2 s |
| Importing 500,000 grants | 20 s | 14.8 s | 12.7 s |
| Promises, for 21,477,738 accepted | All | Held | Held |

In run 2, 59 reconnects took over 3 s. The relay that returned on an old disk shared partitions with the dead one, so those devices
waited for it. With 100 such, the p99 would have been seconds. Otherwise the tail is western devices, whose next custodian is 80 ms away.
A revocation is timed on an open connection; finding a leader that is 120 ms away adds about 360 ms.

### Ten times the fleet

400,000 devices, 5 million grants, 200 million queued and 50,000 sends a second. 100,000 devices reconnect within a minute and collect about 62 million bundles.
Too few machines started, so about half of the 60 relays shared one in pairs. 41 of their machines had four cores, and the others eight.

| figure | target: twice run 2 above | run 1 | run 2 |
| --- | --- | --- | --- |
| Build | | `a5f007a`, with the mended import and devices' return | `cd2de6a` |
| Relay machines, drivers, leader | | 44, 27, west | 45, 42, south |
| Steady accept p99 from north, south and west | 102, 102, 182 ms | 68, 70, 122 ms | 67, 67, 122 ms |
| The same during the incident | 264, 324, 346 ms | **32 s**, 278, 334 ms | 185, 183, 243 ms |
| Steady live delivery, p99 | 186 ms | 97 ms | 124 ms |
| **Reconnect to caught up, p99** | 2.5 s | **12.2 s** | 1.18 s |
| Median and worst | | 225 ms; **102 unfinished after up to 370 s** | 100 ms, 5.8 s |
| Revoking 30,000 devices, all relays healthy | 866 ms | 759 ms | 677 ms |
| The same with four silent | | 9.4 s | 9.2 s |
| Importing the devices, joining them, importing the grants | | 18, 60, 156 s | 13, 52, 86 s |
| Queuing the backlog as fast as it is taken, and the longest accept then | | 105 s, 4.8 s | 76 s, 23 s |
| The dead relay returns, until no partition is short of a copy or moving | | 178 s | 203 s |
| The authority's memory, leader and others | | 2.1 and 1.3 GB | Leader 2.1 GB |
| Its snapshot, after the import and after 60,000 devices were revoked | | 121 and 375 MB | 110 and 375 MB |
| The leader killed while all devices reconnect: oldest checkpoint on any relay | Under 7 s | 2.7 s | Not tried |
| Promises, for 214,761,221 accepted | All | Held | Held |

In run 1 three drivers ran out of CPU; on the other 24 the reconnect p99 was 0.5 to 4.4 s. Its unfinished reconnects were in one partition, which
[was moving when a custodian died](../crates/placement/README.md#how-a-transfer-stays-safe). That can still happen.

### A thousand relays

**1,000 machines could not be had.** 1,002 relays ran on 69 machines of four or eight cores, 10 to 21 on each, with 4,096 partitions and 18 drivers.
Both runs play `steady` for a minute on build `4282834`, with the leader in the south and the same load offered to each relay. Neither was driven to its limit.

| figure | target | 60 relays on 44 machines | 1,002 relays, `--scale 16.7` |
| --- | --- | --- | --- |
| Devices, and sends a second | | 4,000 and 5,000 | 66,800 and 83,500 |
| From the first invite to `All is well.` | | | 18 s |
| Checkpoint age, sampled each second on each relay: p99 and worst | p99 of 1.5 s | 0.99, 1.00 s | 1.00, 1.13 s |
| Ten revocations | 1 s | 206 to 211 ms | 221 to 246 ms |
| The leader's CPU, for all its work | Under one core | 0.035 cores | 0.16 cores |
| Deliveries a second for each relay | 80% of those at 60 | 96.5 | 96.1 |
| A relay's CPU, mean and busiest | | 0.11, 0.17 cores | 0.08, 0.25 cores |
| Accept p99 from north, south and west | | 57, 53, 101 ms | 73, 66, 111 ms |
| Promises | All | Held, for 433,226 accepted | Held, for 7,226,869 |

Nothing was sent to the revoked devices and no relay was cut off, so these two runs did not try P2 or P4.

### Real faults

Build `d2b5f29`. Three authority machines and nine relay machines of one core. One driver, next to all regions, played 1,200 devices at 1,000 sends a
second for 405 s, with a third of them away at any time.

| when | fault |
| --- | --- |
| 16, 23 and 37 s | Power loss, with unsynced writes dropped: one relay, the north, every machine |
| 52 s | A western relay's machine is destroyed for good |
| 58 s | An authority node and a relay can hear but not send, for 14 s |
| 72 s | North and south are parted for 14 s, while both reach the west |
| 88 s | A rolling restart, 1.5 s apart |
| 112 s | The west, with the leader, is cut off for 5 minutes. Meanwhile a disk does 20 operations a second for 25 s, another is full for 90 s, and two clocks are two days ahead for 30 s |

| build | accepted | the history's check |
| --- | --- | --- |
| As released | 432,834 | Every promise held |
| With the relays' fsync taken out: three relays, one power loss on every node | 54,052 | **Fails, as it should:** 12,047 were never delivered |

The restarts came before the destroyed relay's mailboxes had been copied. So 255 of the 1,024 partitions could no longer vouch for being
complete, and were told *delayed* until that relay was written off after the run. Reconnects waited up to 218 s. Nothing was lost.

### Real faults on one machine

A virtual machine with 32 cores, shared with builds at a load average of 40 to 200. Data was in memory-backed files, so an fsync
cost nearly nothing. The build was `11f94d7`, or `923ca5d` for the full disks, unless the table names another.

Three authority nodes and nine relays were set up by the [deployment guide](../docs/run-a-network.md), without systemd. Each had its own
loopback address and its own ext4 file system. `postern-fleet run --admin` played 1,200 devices, a third of them away at any time.

| fault | how it was made |
| --- | --- |
| Power loss | The file system is shut down without a flush, and the node killed |
| A destroyed machine | A new file system, with or without a copy of the node's key |
| Partitions | Routing rules that drop what one address sends to another |
| A slow disk | The file system is frozen for 450 ms at a time, with 20 ms between |
| A full disk | Another file takes all the space |
| A stepped clock | `LD_PRELOAD` moves the node's wall clock |

| run | faults | accepted | the history's check |
| --- | --- | --- | --- |
| 590 s, 600 sends/s | Power loss on one relay, a zone, and all nodes. A relay and the leader rebuilt empty; a relay lost for good. The leader mute; a relay deaf; two zones parted while both reach the third. A slow disk. A rolling restart. The leader's zone cut off for 5 minutes | 375,366 | Every promise held |
| The same, `d2b5f29` | | 375,293 | Every promise held |
| 180 s, 700 sends/s, half of them 12 KB | Full disks for 2 minutes on a whole zone's relays, one more relay and the leader. Clocks two days off on two relays, the leader, and all authority nodes | 136,768 | Nothing lost. **One handover was dated 0.8 s after its expiry** |
| The same, `d2b5f29` | | 136,936 | Every promise held |
| 50 s, with the relays' fsync taken out | The three power losses | 32,456 | **Fails, as it should:** 6,947 were never delivered |

The late handover shares its time with four later frames, on a driver thread that had fallen behind. So it is probably the
driver's error, but the history cannot prove that. Since `f26c3cf` the driver dates each frame apart.
With full disks in two zones, their common mailboxes accepted nothing until there was space.

`cargo test -p postern --test fence -- --ignored power`, as root, repeats the power loss on all nodes. It too fails without the fsync.

## Operators' commands at full size

```sh
TMPDIR=/dev/shm bench/operators            # 5 to 15 minutes; with --thin 10, a tenth of the backlog, about four and 6 GB
```

It starts 60 relays, joins 40,000 devices, imports 500,000 grants and queues 20 million bundles of 64 bytes. Then it reads the
commands out of [the runbook](../docs/respond-to-a-theft.md) and types them on a terminal, for a list of 3,000 devices. Between steps 4 and 5 it
times each list and console page nine times, while 8,000 phones are connected and send 5,000 bundles a second, and prints the load that it saw. `--screenshots DIR` keeps the pages.

These are three runs on a VM with 32 AMD EPYC cores, **shared with other work at a load average of 90 to 100**, and of about 55 in run 3. The nodes' files were
in memory, so an fsync cost nothing, and they were made with release 0.1.0's script, which connected no device while the commands ran.

### The runbook

Every command succeeded in all three runs. The lost phone, the lost key, its unused invite and the device that it had added were refused.
New phones joined and caught up, and only the bundle sent before the loss left the quarantine.

| step, preview included | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Revoke the key | 0.10 s | 0.06 s | 0.07 s |
| Revoke 3,000 devices, with 2 million bundles queued | 0.75 s | 0.44 s | 0.14 s |
| The audit, while the relays purge | 0.62 s | 0.18 s | 0.10 s |
| Revoke what the key issued | 0.22 s | 0.10 s | 0.09 s |
| Save the report | 0.81 s | 0.31 s | 0.27 s |
| Release the quarantine of 32,908 edges | 0.51 s | 0.49 s | 0.25 s |
| Replace 2,999 phones, with 68,600 grants | 3.0 s | 2.7 s | 2.4 s |
| Of the 1,999,514 queued bundles: counted in the report | all | all | all |
| The same: *unknown*, in release 0.1.0 | 6.3% | 13.2% | none |

In run 1 no relay restarted, but the planner had been moving partitions to even out the load of the filling, and the unknown
bundles lay in 44 of the 1,024. Run 2's logs were not kept.

### Lists and pages

The target is 300 ms. Each figure is a whole run of the command, in milliseconds: the median, and the worst in brackets.
About 35 ms of each are the TLS library seeding its random generator.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| 18 kinds of status, list, search and `why`, as tables | 55 to 85 (265) | 61 to 112 (153) | 56 to 93 (147) |
| Previewing `revoke --file` | 79 (102) | 108 (151) | 86 (173) |
| Previewing `revoke --issued-by` over all devices and grants | 86 (120) | 117 (239) | 95 (144) |
| `quarantine list`, of 21,065 edges | 165 (184) | 221 (292) | 120 (239) |
| The same for one device | 65 (76) | 76 (287) | 67 (72) |
| All of it as JSON | 266 (289) | **332 (859)** | 151 (**385**) |
| `revocation report`, signed and verified | 236 (281) | **305 (454)** | 228 (**305**) |
| All devices as JSON: first row | 74 (163) | 98 (166) | 72 (84) |
| to the end | 151 (277) | 246 (**490**) | 152 (227) |
| All devices as a table, to the end | 155 (**306**) | 262 (**834**) | 127 (193) |
| All grants as JSON, 81 MB: first row | 73 (102) | 105 (**438**) | 71 (109) |
| to the end | **1,030 (1,386)** | **1,491 (1,903)** | **743 (1,139)** |
| All grants as a table, to the end | **994 (1,327)** | **1,638 (4,528)** | **784 (882)** |
| Console, until Chromium has drawn the data: overview, devices, one device, revocations, audit | 48 to 114 (**625**) | 87 to 136 (293) | 20 to 57 (71) |
| Console: a revocation with its report | 247 (**711**) | 271 (**535**) | 143 (166) |

Bold figures miss the target. [`bench/authority`](../docs/authority.md) has imports, and ten times the directory.

## A relay's store

`cargo run --release -p postern-store --example throughput -- FOLDER`, on a shared 32-core AMD EPYC virtual machine with ext4 on a virtual disk. Ranges over two runs.

| job | result |
| --- | --- |
| One 1,000 B record at a time | Durable in 0.26-0.30 ms (p50), 0.44-0.67 ms (p99) |
| 500 B records that are soon freed, 256 unsynced | 354,000-394,000/s; 0.55-0.64 ms (p50), 2.4-2.8 ms (p99); 0.6 µs of the caller's CPU each |
| The same with 1,300 B | 306,000-320,000/s; 0.71-0.79 ms (p50), 2.0 ms (p99); 0.8 µs |
| 1,300 B records that stay, 4,096 unsynced | 177,000-226,000/s. `dd` wrote new files no faster there (245 MB/s) |
| Opening 1 million records (1.4 GB) | 0.10-0.13 s; 0.14-0.16 s with the guest's cache emptied |
| Reading them, cache emptied | 38,000-39,000/s scattered; 630,000-680,000/s in order |
| Freeing nine in ten | Down to 15% of the space in 19 s |

The `sync_cost` example compares ways to write and sync on your disk.

## The device library

`bench/device` starts a cluster of real processes and measures SQLite-backed devices on it. These are the ranges of
three runs or more, on a busy 32-core AMD EPYC virtual machine (load average 35 to 190).

**At 64 kbit/s each way with a 700 ms round trip,** through a proxy that loses no packets. Bytes are TCP payload,
TLS included. The device has connected over this link once before.

| | measured | target |
| --- | --- | --- |
| Reconnect with nothing new, 1,000 grants | 4.1 KB in 2.62 s: three round trips, and the bytes' own 0.5 s | 5 KB, three round trips |
| The same while 40 edges await receipts | 4.4 KB in 2.66 s | the same |
| Share of the link's rate while 120 bundles of 4 KiB drain, connecting included | down 94%, up 95 to 96% (payload alone: 87 to 89%) | 90% |
| Bytes on top of each payload, in a backlog | collecting 270 down and 8 up, sending 277 up and 5 down | 300 |
| 5 MB over a link that is reset every 30 s: bytes beyond the payload, handshakes included | down 5.2 to 5.3%, up 4.5 to 4.9% | 15% sent twice |
| An order beside a 5 MB photo on another edge | down 3.9 to 5.7 s, up 1.7 to 4.2 s | |

A bundle that travels alone has no others to share a TLS record and a receipt with, and costs more than 300 bytes.

**On loopback.**

| | measured | target |
| --- | --- | --- |
| Collecting and confirming 100,000 bundles of 256 bytes, Rust | 10,200 to 17,900 a second | 10,000 |
| The same through Python | 10,600 to 16,300 a second | 10,000 |
| The same in Rust with one thread for opening, where the default is up to four | 6,400 to 7,800 a second | |
| Collecting 16 MiB bundles | 46 to 53 MB/s | |
| Longest gap between accepts when the sender's relay is killed (15 times) | 23 to 65 ms | |
| The same when it is frozen (15 times) | 284 to 439 ms | |

## Thirty minutes of chaos

```sh
postern-fleet generate chaos /dev/shm/chaos --seed 1656670016 --length 30m
postern-fleet run /dev/shm/chaos --out chaos-run --history /dev/shm/history     # about 7 GB of history
```

One run of a release build of `cd2de6a`, on a shared virtual machine with 32 AMD EPYC cores at a load average of 18 to 84. Nodes met
40 cuts, 41 cuts from the authority, 46 pauses, 53 kills, 21 wipes, 18 corruptions, 21 rollbacks and 60 clock changes. It exited with 0,
and the [second checker](../conformance/README.md) passed the same 47 million lines, split in 24.

| check | held for |
| --- | --- |
| P1 | 9,658,191 accepted bundles, by recipient |
| P2 | 495,713 bundles and handovers on revoked edges, in 120 revocations |
| P3, P4 | 9,695,211 handovers |
| P5 | 9,652,790 deliveries, and 9,747,897 outcomes that senders were told |
| P6 | 1.8 GB searched |
| P7 | 129,171 verdicts |
| progress | 9,502,615 sends and devices: every authorized device caught up |

No node panicked, no wait timed out, and no relay passed 80 MB. The dead-man timer killed 36 workers, all of them paused. It can also
kill a running one on a starved host, as it did seven times in [a shorter run](independent-check.md#chaos).

Waits include the faults, some of which stop every node. The slowest revocation took 44 s.

| p99 in each of the 30 rounds | best | median | worst |
| --- | --- | --- | --- |
| Accept | 11 ms | 378 ms | 16.9 s |
| Reconnect to caught up | 183 ms | 3.4 s | 27.8 s |
| The driver's lag | 1.5 ms | 11 ms | 71 ms |

## The simulator and the history checker

On `777f1ca`, one of the seeds `47000000..47300000` fails (3,877 simulated hours). In 47030004 a restored sender dates one bundle twice,
and the recipient gets it after a notice that it has expired.

The checker checks a made-up history of 60 million lines in 12 s and 3.5 GB, on 12 threads of a 32-core AMD EPYC VM with the files in
memory: `cargo run --release -p postern-history --example speed -- /dev/shm/history 15000000`.
