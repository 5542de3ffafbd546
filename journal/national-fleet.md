# The authority at ten times the fleet, and 1,000 relays

All figures are single runs on 12 cores of a machine with a load of 40 to 190. "Before" is `72fb0e94`.
The load differed between runs, and there was no room to time them in turn, so trust the CPU times and sizes most.

## A repeat's counts

A lead's leaving of 400,000 members took 26 s and answered `ended: 0`. Relays needed longer for the grants than the request waits, the client repeated it, and the repeat found nothing to do.
Any lost leader gives the same, for rosters, rules and imports too.

| option | why, or why not |
| --- | --- |
| Wait longer | Ends one cause of a repeat, and not the others |
| Give each request an id, and log its answer | New state in every snapshot, for a count |
| Work the counts out from the revocation | A second command, typed a day later, would claim them too |
| **Tell the plan before logging, and let the client keep the largest** | Chosen. It is asked for by a field, so programs of 0.4.0 see no new frame |

A command that exits with 3 and is typed again still counts only what was left.

We meant to split the lead's edges over several entries. That would have made one leaving many revocations, and signed each grant twice. It stays one entry, with hashed indexes, a forecast in steps,
and each grant issued once where it was twice. The leaving takes 6.5 s, and holds `status` up for 0.8 s where it was 2.0. Her return holds it for 1.9 s, which is more than an election's timeout. No run had an election then.

## Grants that took a minute to reach phones

Nothing was busy during those 73 s. The three northern relays had each done 36,000 handshakes, and some others 1,300. The driver hung a phone up as soon as it had its card, unlike the library's `join`.
So the phone knew no relay's key and had to ask the way again, as a stranger, of which a relay takes 100 a second. And every invite named the north first.

With both mended, which were not timed apart, it takes 13.3 and 13.8 s, and the joins 19 and 21 s where they took 24. The driver uses 126 s of CPU in all, the largest part in checking signatures:
about 45 for each phone at 30 µs is 54 s, which real phones share. 100,000 phones on 15 relays took 44 s.

## Five million grants

The import took 270 s, with 352 s of the leader's CPU. We expected signatures, but they were an eighth of that. Most was misses of the processor's cache, in B-trees and in tables that a scattered file visits at random.

| change | gain |
| --- | --- |
| Rows go by sender; grants are found by a sharded hash table and by short sorted lists; history entries have 12 bytes, not 32 | A follower's CPU from 34 to 12 s, and its memory from 1.33 to 1.03 GB |
| The leader keeps whole papers for a moment, not 96 bytes for each for ever. It had composed each grant anew for each relay | The leader's lead over a follower from 610 to 170 MB |
| Those papers lie in pages and shared buffers | Finding them fell from 4.3 to 0.8 s, at half the size |
| A snapshot is due by the time that a replay would take, and indexes are built on several threads | A restart takes 2.6 s, some 20 s after the import. 0.4.0 took 14 s; a fault in the benchmark lost the figure from before |
| All together | 77 s, and 133 s of the leader's CPU |

A failure: with 131,072 papers kept, and a relay that lags catching up only twice as fast as the first one goes, relays drifted apart and each paper was signed 2.3 times. Both numbers are doubled.

25 s is out of reach here. Signing 5 million takes 35 s of CPU at best and twice that on shared cores. The leader's one thread waits for it, and also plans, applies, and sends about 5 GB.
The command reads the file for several seconds first. The next step is to sign and send on other threads while that one goes on.

The memory's floor is about 0.7 GB. A grant's record has 88 bytes and could have 72, and its indexes take about 55. Neither that nor the 200 MB of an import's plan is cut.

## Renewals

2,500 a second renew 13 million grants in 87 minutes, and the default term leaves ten days. But any term under 4.4 hours would have lapsed. A renewal that has used half its time now skips the pace.
With 1.28 million grants and a term of two minutes, which needs 32,000 a second, none lapsed. A revocation took 68 ms at rest, 65 beside paced renewals and 144 beside late ones. 13 million were not run.

## 500 revocations a second

After 30,000, a relay had 1,249 MB on disk and had used 43 s of CPU. It now has 79 MB, and uses 20 s.

- The note of revocations that await testimony was written whole at each change. Only the newest eight are ever read.
- Testimony listed every partition and was charged for each, so it ran at 40 a second and that note grew. It now lists those of the revocation's mailboxes, if the relay knows them all.
- Each revocation had the last 256 testimonies sent again.
- Any pending testimony stopped all purges, so a long stream would have put erasure off past its promise. A purge now waits only for its own revocation and earlier ones.

## 1,000 relays

| partitions | for each of 1,000 relays | one of three idle relays | a restarted relay is whole: six relays, 40 to 120 ms apart, three times |
| --- | --- | --- | --- |
| 1,024 | 3 or 4 | 1.1% of a core, 15 MB | 12.2 to 12.5 s |
| 4,096 | 12 or 13 | 3.1%, 22 MB | 39 to 40 s |
| **4,096, with four times as many merges at once** | 12 or 13 | | 12.2 to 13.3 s |

Merges are bound by round trips, which we nearly missed. 8,192 would double the small networks' cost again, for no need.
We did miss that the first thousand missions then fell into one lane of the first placement, so that a relay shared them all with the same two peers. A scene that needs a phone across lanes showed it.

A link that only forwards ends after 20 idle seconds, but not while a sender that used it is connected, since receipts come back on it. Ending it anyway would have those phones ask again each time, at their own cost.
Such a link is pinged every 10 s. Extra checkpoints are spaced by the relays that they answer. They never were a floor under a commit, which needs no checkpoint. Neither change is timed.

With 1,000 processes on one disk, the oldest lease was 1.9 s, and the median revocation 0.8 s. With their data in memory, those were 1.1 and 0.5 s. Revoking 3,000 took 2.0 s in both, and was not profiled:
12 cores leave each relay 24 ms in that time. An idle relay took 0.5% of a core, as with 60. The authority reached its fifth term while all those processes started on its cores, and stayed there. Separate hosts must show the rest.
