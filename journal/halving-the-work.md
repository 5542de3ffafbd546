# What a bundle costs a relay

## The problem

In the muster, all relays together spent 14 to 15 µs on a bundle, for a target of 8. Nearly two thirds of that was on [the serving thread](workers.md), which is what limits a slow relay.

**The work is not halved.** A bundle still takes 13 to 15 µs. The serving thread takes 14% less than before, and 43% less than in release 0.6.0.

## Method, and what it cannot show

The muster ran on three relays, each as busy as one of the benchmark's nine, for 15 or 23 s, with the phones' distance and the stores in memory. CPU is the scheduler's count for each thread.
All builds were of the profile `profiling`, which inlines less than a release, so some of the gain may be one that a release had already. They had ten cores of a host with a load of 90 to 330.
One build's runs differed by up to 8%. The musters' histories were not checked, and those of `bench/cores` passed.

## The floor

The floors are reasoned from the profile's own costs for hashing, encrypting and system calls, and from [earlier ones](cache-misses-and-tempo.md#the-targets). A mailbox has about 450 bundles, and an edge 36.

| µs, on all three custodians | floor | its parts |
| --- | --- | --- |
| A drained bundle | 2.4 | Reading and checking 0.5, packing with two hashes 0.75, encrypting and sending 0.65, the gate and its handover 0.15, that note's two copies 0.1, three freeings 0.15, and its share of three receipts 0.1 |
| A reconnect | 450 | A handshake and its frames 250, a key for tags at each other custodian 120, and two comparisons and a clearance 80 |
| A live delivery in a crowd | 30 | Sockets and disks 26, and two copies with three receipts 4 |
| A bundle of the muster, with its share of those two | 3.6 | |

Before these changes, a bundle's 14 µs were these:

| thread | µs | of which |
| --- | --- | --- |
| Serving | 8.6 | Drains 35%, receipts 15%, reading sockets and waiting 14%, merges and comparisons 11%, accepts 5%, logbooks 3% |
| Workers | 3.1 | Sending 33%, packing 43%, encrypting 16% |
| The disk's | 1.3 | |
| Helpers | 1.0 | Handshakes 57%, keys for tags 35% |

## What each change gained

Shares are of the serving thread's profile. The first six were in one build, which took 7.4 µs there beside 8.6 at the same time. So each has only its own functions' share to show.

| change | figure | before | after |
| --- | --- | --- | --- |
| A tick looks only at replicas that rest or have a merge due, and the metrics build no report of partitions | CPU of three idle relays, ms a second; 0.6.0 took 51 | 59 | 28 |
| Handovers are entered by the row of consecutive positions | Noting them | 5.1% | 2.1% |
| While a clearance is awaited, a drain reads far ahead only once its first extent has come | Matching reads to readers | 1.6% | 0.6% |
| The last two extents are remembered, and each has its salt | `Reads::read` | 3.4% | 2.7% |
| A parcel takes its record's buffer, the time is read once for a serving, and a header is parsed without `memcpy` | Those steps | 6.1% | 3.3% |
| A receipt's records are freed together | Freeing | 5.3% | 6.2% of a smaller whole: **no gain** |
| Only the pages that stay in a logbook are written | MB written in the muster, with 3,200 phones | 522 | 441 |

| each run | 0.6.0 | now |
| --- | --- | --- |
| A bundle in the shorter muster, in turn: µs in all | 17.2, 16.9 | 14.6, 14.7 |
| The same, on the serving threads | 14.3, 14.0 | 8.0, 8.1 |
| `bench/cores drain` on four cores, both builds at once, seeds 32, 33 and 35: thousand bundles/s a relay | 58, 54, 53 | 95, 82, 88 |
| `bench/cores live`, one pair, with the first six changes: thousand bundles/s a relay | 9.2 | 11.7 |

So four cores drain 1.5 to 1.7 times what they did in 0.6.0, and deliver 1.3 times. **The target of 2.7 is missed.** A relay uses 1.6 of its four cores there.
The comparison with Valkey was not repeated on a quiet host. Nothing here shortens a live delivery by the third that twice its rate would take.

Idle workers never wake, so they cost nothing. An idle authority's leader takes 80 ms a second, as in 0.6.0: half for the diagnosis behind its metrics, and a third for planning.

## The larger disks

The muster's report had 36 GB on the disks where 0.6.0 had 29. That figure is what the files take at the end, not what was written.
Emptied files go back about one a second, and only while no drain reads. Release 0.6.0 took 77 s longer, in which nine relays can give back over 5 GB. That cause is read from the code.
When both take equally long, they end with 3.1 GB (0.6.0) and 3.0 GB. Both write 5.2 GB in the fill, and in the muster 0.55 and 0.39 GB.

## What failed, and wrong guesses

- **The first index of replicas marked each one that was borrowed**, and so kept all of them after any feed. It now looks at a borrowed one once, and drops it again.
- **A small type for released frames**, to spare three moves of a large one, showed no gain: 8.5 µs against 8.2. It was not kept.
- **Extents kept for 4 s in place of 1** let a starved relay use 1.63 cores for 1.78, in one pair, and drain no faster. Sorting then no longer gave way to drains in its test. The two musters above had both of these changes.
- **A paced round of a slow relay's settled sessions** was built, but no run had enough sessions to show a gain, so it was not kept. The builds under *now* had it, but for the live pair's.

## What holds it back

The profile is flat. Copying has 7 to 9% and comparing keys 3%, and none of our own functions has 3%.

| next step | share of the serving thread |
| --- | --- |
| Pass a plain row from the store to the packer as one piece, with no list entry, buffer and frame for each bundle | About 13% |
| A far phone's first window has a credit, so it is read bundle by bundle and packed on the spot | 8% of a starved thread |
| A relay that is behind gives every session a full review at every tick. Settled ones need only be told to stay, or be sent on | Not timed. It takes thousands of sessions, and these relays had a thousand |
| Lend reading and decrypting | 7% |
| Put off routine merges, the search for the largest senders and the expiry pass while drains wait | 5 to 8% |
| Send peers only the pages that they will keep | About 2% |

All of those would leave about 5.5 µs there and 11 in all. A repair takes the receiving thread about 6 µs a bundle, of which storing is a third, and it is as flat. More than this needs a second serving thread.
