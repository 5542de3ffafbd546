# The incident on nine relays

## The problem

One run of `3cba9a7` on separate machines (4 cores, 4 GB, 3,000 IOPS, regions 40 to 120 ms apart) gave a reconnect median of 218 ms, a p99 of 46 s and a worst of 53 s.
No relay's thread was saturated. The ten slowest phones all had north-0, south-0 and west-0, came between seconds 21 and 23, and were caught up at second 73, just after south-0 was back.

`bench/harrowgate --relays-per-zone 3 --regions` plays it on one machine, and `postern-sim --scene incident` in simulated time.

## The floor

| second | fault |
| --- | --- |
| -66 | west-2 dies in silence. Its survivors pair, and at second -6 its partitions start to move to west-0 and west-1, 1.8 GB each |
| 8 to 50 | west-1 is cut from the authority. Its lease is stale from second 15, but it still answers comparisons and takes copies |
| 9 to 67 | south-0 is dead, in silence, or starting |
| 21 to 30 | north-0 is starting, on a disk that is 80 s old |

The first placement gives nine kinds of partition. An *heir* is west-0 or west-1 in west-2's place. An heir and one of the paired survivors cover two zones from the move's first moment,
so no phone waits for the gigabytes.

| north, south, west | share | who has every accepted bundle, at the worst time | forced wait to be caught up | forced wait for an accept |
| --- | --- | --- | --- | --- |
| 1, 1, 1 | 1/6 | north-1 and south-1 | None | None |
| 2, 2, 2 | 1/6 | north-2 and south-2 | None | None |
| 1, 2, 0 and 2, 1, 0 | 1/6 | All three | None | None |
| 2, 0, 1 | 1/12 | north-2 and west-1; north-2 has the lease | None | None |
| 0, 2, 1 | 1/12 | south-2 and west-1; south-2 has the lease | None | None |
| 1, 0, 2 | 1/12 | north-1 and the heir | None | None |
| 0, 1, 2 | 1/12 | south-1 and the heir | None | None |
| 0, 0, 0 | 1/6 | west-0 alone, **if it has paired with north-0 by second 21** | None if paired; until second 67 if not | Seconds 21 to 30: one zone is left |

So the promises force no phone to wait. What is left is finding a live relay, the comparison's round trip, and the mail itself.
They do force a sixth of the accepts to wait out north-0's start. That is 2% of the incident's, so accept p99 is at least half of that start, whatever else is done.

## What was not forced

**Pairing starved.** A relay ran twelve merges at a time, and copies that were not whole went first. The heirs were filling until about second 51. So west-0 had no place in which to pair with north-0, and
north-0's restart really could put bundles out of reach. The logs do not show pairing, but the simulator has the same tail. Whole copies now have twelve places of their own, and pairing goes first among them. We rejected one more place in the
same line, since 170 partitions would then take 20 s at 120 ms each.

**A lone survivor waited for a witness.** [We had chosen](two-survivors.md#why-it-can-start-after-15-s) that it should, because a vacancy's end would otherwise have to wait out its lease. That is so only if it goes by a lease that it already has.
A lease that it asks for *after* the request shows what the other survivor's answer showed: the vacancy had not ended. So nothing new waits for any lease.
The model has the rule, and loses a bundle without each of its three conditions: paired, the vacancy still open, the lease newer than the request.

- Two regular checkpoints take 0.5 to 1 s. So the relay marks its nonce as awaited, and the leader answers with an extra one. The mark is a field of `Confirm`, as 0.2.0 ends a link on a frame that it does not know.
- A mailbox with an edge that has branches still waits for a peer, which may know an earlier time of sending. So does one with over 16,384 edges, which one step cannot look through.
- A lone survivor also no longer tells caught-up phones to look elsewhere. Nothing can be accepted behind its back.
- It gave its silent peers 250 ms to save a clearance before it asked the authority. It now asks at once.

**A move held up a vacancy.** A small run on real processes, with both fixes, still had 39 of 2,000 phones wait for south-0, up to 37 s. We had shortened its lead-in, so the move began 1.2 s after south-0's death.
By the placements' times, the move then waited out south-0's lease. Epochs take effect in order, so the vacancy did too, and pairing had under 2 s. The planner now starts no repair while another custodian has been silent
for 1.5 to 10.2 s. That would not have saved this very run: see below.

## Figures

The simulator's scene, two seeds, about 1,950 reconnects. A phone that is still waiting does not reconnect again, so a long wait counts for less than in the real incident.

| build | p99 | worst | p99 in the partitions 0, 0, 0 |
| --- | --- | --- | --- |
| Neither of the first two changes | 41.6 s | 44.7 s | 44.6 s |
| Only the lone survivor, which has never paired | 41.6 s | 44.7 s | 44.6 s |
| Only pairing's own places | 2.6 s | 9.6 s | 9.3 s |
| Both, with the clearance after 250 ms | 0.71 s | 1.24 s | 0.88 s |
| Both, with the clearance at once | 0.67 s | 1.24 s | 0.69 s |

The median was 90 ms in each. The first three rows are one build with the changes switched off. The scene has no CPU, and its returning phones have a few bundles each, so it says nothing of the rush.
At first its heirs' links had 2.5 MB/s. They then finished just in time to pair, and the worst wait was 9.7 s. They now have 1.5 MB/s.

Real processes on one machine, at a fifth of the size and unoptimized, showed the same tail before the changes (p99 37 s). Their other figures measure the machine, which other work kept at a load of 80 to 110.
A third run had a driver's lag of 2.5 s and a median of 22 s, and says nothing.

### On separate machines

One run of `1f5b0e5`, which has the first two changes and the planner's, among others' work. Both runs' histories passed the checker.

| | `3cba9a7` | `1f5b0e5` | target |
| --- | --- | --- | --- |
| Reconnect: median; p99; worst | 218 ms; 46 s; 53 s | 184 ms; 2.27 s; 4.7 s | p99 1 s; 15 s |
| Accept p99 in the incident | 8.4 s | 6.5 s | |
| The finale's 29,000 reconnects: p99; worst | 2.7 s; 4.3 s | 6.5 s; 18 s | |

One driver's 1,715 reconnects were listed. None in the rush took 0.6 s. All 79 over 1 s came between seconds 21 and 34, and 72 of them ended at west-0. In those seconds its machine used 2.3 to 2.7 cores, against 1.8 to 2.1 just before, and its
writes fell from 1,800 a second to under 550, which suggests long turns. It was still filling at 20 to 30 MB/s.

We tried letting a survivor that is left alone fill only two partitions at a time for 20 s ("Try: slow a lone survivor's own filling for its first 20 s"). The simulator has no CPU, so it cannot show the gain.
It did show a cost: over three seeds p99 went from 480 to 490 ms, and the worst wait from 1.16 to 2.22 s, past the scene's bound. We did not trace that wait, and took the change out. It is the next thing to time on separate machines.

Why the finale got slower is not known. Its ten slowest phones all had west-0.

### With the relay's other changes

Three runs of `bf3e3c5c` and one more of `3cba9a7`, on two sets of machines at once. The first two rows ran side by side. The old disk was copied after the fill, so it was about 160 s old.
No driver lost over 4% of its time to the host. The three new histories passed the checker; the old one was not checked again.

| commit, seed | reconnect: median; p99; worst | accept p99: steady; incident | finale: p99; worst | grants' spread in the set-up |
| --- | --- | --- | --- | --- |
| `3cba9a7`, 1 | 172 ms; 42.8 s; 47.2 s | 327 ms; 5.9 s | 3.7 s; 7.7 s | 13.7 s |
| `bf3e3c5c`, 1 | 157 ms; 1.20 s; 2.30 s | 165 ms; 4.1 s | 6.8 s; 17.4 s | 79.7 s |
| 2 | 163 ms; 1.22 s; 3.95 s | 168 ms; 6.6 s | 7.7 s; 17.4 s | 79.3 s |
| 3 | 158 ms; 1.34 s; 4.03 s | 163 ms; 4.9 s | 11.7 s; 16.2 s | 79.6 s |

Copying the old disk slows north-0 during the steady minute, so that column is no quiet figure. The relays held 34 to 35 GB after the fill, and wrote 116 and 157 GB in the last two runs, that copy included and without the purge.

**Two things got worse, and neither is traced.** Both came between `3cba9a7` and `1f5b0e5`, with the new handshake and the new dialling.

- A phone's first connection after it has joined. The set-up plays 192 at a time on each driver, so 79 s is about 2 s a phone, against 0.4 s. The figure repeats to within 1%, which points to a timer or to round trips. With no distance and 1,000 phones it is 2.1 s in all, as in 0.2.0.
- The finale, whose worst wait repeats too. Most of its phones have connected only once since they joined.

## Wrong guesses

| guess | what we found |
| --- | --- |
| A placement every second restarts merges | Only a change of custodians does. By the planner's rules those were vacancies, for the partitions that an heir had just finished |
| A relay that is cut from the authority needs its lease by way of a peer | Each of west-1's partitions keeps another custodian with a lease. It would save a phone one redial |
| A move just before a second death is worse than a vacancy | It is better: without an heir, two kinds of partition would have had one custodian, and no accepts. A move just *after* it is worse |
| Accepts stall for 8 s when a relay dies in silence | In the lead-in, the script copied north-0's folder on its own disk, which stayed at 125 MiB/s for 30 s while north-0 was one of two survivors |

## A start

north-0 took 9 s with its indexes mostly in the page cache, and south-0 13 s from a cold disk. An index has about 130 bytes for each record, dead ones too, and came to a quarter of a small store.
So 3.6 GB may have 1 GB of them, which takes 8 s at 125 MiB/s. The work on them has a flat profile: no function has over 5%.
The two used to alternate, and now overlap, which has not been timed. That cannot reach 3 s. It would take a saved image of the queues, 32 bytes a bundle, with only the later indexes read on top. It is not built.

## A second reading of the lone survivor

A review found no way to a wrong *caught up*. The model and the relay's four tests were run again and pass. The rest is argued from the code.

| case | why the rule holds |
| --- | --- |
| The vacancy ends | A lease is refused until the relay has the placement that it names, and `is_paired` reads that placement. The survivor stops at a logged end, and others count the third only once that end is in effect |
| A deposed leader | A lease is sent only after the checkpoint with its nonce is logged, and a lease's age runs from the nonce's drawing |
| A restored leader | An end in effect is saved by a majority, and a reign hears half of the relays before it gives a lease |
| A restart, damage, or a partition that leaves and returns | Each forgets the pairing, which is only in memory |
| 0.2.0 | It has vacancies too, and the rule asks nothing new of the other survivor. Its leader ignores the hurry, which costs time only. No mixed network was run for this |

The code has the model's three conditions, and two more of its own (branches, and 16,384 edges). The model has one log that a restore cuts back to what is in effect. So it assumes the second and third rows, and does not test them.
The manual lacked the limit on edges, and the architecture page lacked the rule.

## Left open

- The target of 1 s. The lone survivor's thread seems to be what holds it back.
- A move that begins within 1.5 s of a second death still holds up that one's vacancy for 10 s. A restart of a survivor within about 13 s of the death then leaves phones *delayed*, as the docs say.
  The cure is a second number in the checkpoint, the newest epoch that a majority has saved, which is all that pairing needs.
- A phone at an heir gets its mailbox from both peers, 512 KiB a round trip, before any of it is sent on. 40,000 bundles would take about 5 s.

## After the fixes by root cause

`24e5bd0f` (0.4.0's logic) and `4258a352` ran in turn on one machine, with seed 108, and stopped after the incident. Reconnect p99 was 1,512, 880 and 687 ms before, and 23,675, 802 and 725 ms after.
Signed leases, tickets and the new outbox changed nothing that these runs can show: the relays took 6.6 to 6.8 cores in the four quiet ones.

The two slow runs are the two whose cores waited for their host, 33 s and 572 s in all, against 3 to 5. That the wait caused the collapse is an inference from one run. The driver's lag stayed at 5 ms, and the relays answered `no_second_zone` 112,000 times in place of 40,000.
An earlier run of 0.4.0 with this workload, on another seed and host, took 6.5 s. So a quiet host hides the missing slack, and a comparison needs the wait beside each figure.
