# The simulator, and what it found

The design's gate and custody rules had been checked in small models. Runs and branches, forwarding, time bounds, placement
and the authority's recovery were argued on paper only. Real processes reach perhaps a hundred faults a minute, and do not
replay. [The simulator's page](../tools/sim/README.md) describes what was built.

## Choices

- **Our own event loop, not `turmoil` or `madsim`.** The logic is free of I/O and of async, so it needs no runtime. What it does
  need is a kernel queue that goes on draining while its process is frozen, since P2 turns on that. Neither library was tried.
- **Raft is a model.** The authority's logic sees only `apply`, `leading` and `following`. A model gives the rare orders (a lost
  tail, a leader that does not know that it is deposed, a term that goes back) in most runs. The price: openraft is not tested here.
- **Real cryptography.** Stubbing it would need a switch in the product. A run only [spares itself](#what-a-seed-costs) the checks of
  signatures that it has just made.
- **A few kinds of fault in each seed,** not all of them in every seed, so that a run keeps hitting the same pair.
- **One checker for the simulator and for real clusters.** It sorts compact records by edge, and judges each edge apart. The first
  version took 12 s and 3.5 GB for 60 million lines on 12 threads, so no other was built.

## What a seed costs

A seed had grown from 0.1 to 0.4 s of a core, and 500,000 were asked for. These are processor seconds for seeds 2000000000 to 2000000199, in three alternating runs on a busy machine. All counters stayed the same.

| change, on top of those above | seconds | its share of the profile before |
| --- | --- | --- |
| `0b25a8f8`, built without LTO | 89, 77, 85 | |
| A search for records skips zeros, and `mimalloc`, with the profile's thin LTO | 42, 43, 43 | 16%, and 13% in the kernel with 4% in `malloc`. These three were not timed apart |
| A run's own signatures are looked up | 29, 30, 31 | 19% |
| Not kept: one codegen unit, and debug assertions in only two crates | 25, 27, 28, against 31, 30, 35 | It checks less, and builds three times as long |

Seeds with large files have 8 MiB segments, and each start of a relay tried every byte of their zeros as a header. Real relays did that too.

The lookup needs the same key, message and signature, so it changes no verdict. It is compiled only with debug assertions, since Cargo would turn a feature on for every program of a workspace build. One seed in 17 does without it.

We had also suspected checks that rescan the history, and hashing. Neither reaches 2%. What is left is flat: the relays' logic 31%, the phones' 16%, the authority's 13%, the disks 7% and their audit 5%. Turning off huge pages or the allocator's purging gained nothing.

## Bugs found

"Seeds" is about how many it took to show once.

| # | where | what | seeds | remedy |
| --- | --- | --- | --- | --- |
| 1 | relay | A feed link that died without a word was never replaced while the directory was quiet. No reports came, and moves never ended | 100 | The link is probed |
| 2 | authority | One zone wiped, holding half of the relays, and then an election: no checkpoint without witnesses, and no witness without a checkpoint, for good | 150 | The hearing needs half, and ends once every relay has spoken |
| 3 | device | P5: a sender was told *expired* of a bundle that had been delivered, when the edge was revoked before it was accepted | 2,000 | It is told *unknown* |
| 4 | relay, device | A connected sender waited for ever for a receipt: a watch that could not be routed was dropped | 100 | The device watches again, with backoff |
| 5 | authority | A repeated `AddRelays` was refused because of its own first attempt | 1,500 | The repeat is answered |
| 6 | authority | **P3:** a leader frozen during its hearing took 16 s old time bounds for fresh, signed a late bound 13 s in the past, and would have kept it for 20 minutes | 12,000 | A Hello's age counts from the start of the reign |
| 7 | authority | A relay written off before its successor's epoch took effect stayed a witness, and a second write-off left no majority, for good | 3,000 | A root order drops those too |
| 8 | relay | A running relay was killed by its own timer at the old end of a grant that had been renewed | 2,000 | The fence refreshes the deadline |
| 9 | device | **P1:** with sender and recipient both restored, the recipient took a gap in a sibling branch for one that it had forgotten, and acknowledged it. Those bundles were then accepted and never delivered | 20,000 | A gap is closed only on proof that what is missing was accepted, and with a notice |
| 10 | device | After a reboot with its wall clock ahead, a send on a revoked edge stayed queued for as long as the clock was wrong | 2,000 | The queue time is clamped |
| 11 | authority | Confirming the time just after the clocks were mended adopted readings that were 40 hours ahead, and expired everything | 300 | The operator's own clock must agree |
| 12 | relay | P3: for an expiry the timer leaves a killed relay about 100 ms to exit, not the lease's second. One that took 840 ms handed a bundle 230 ms late | 12,000 | Releases stop 1.4 s before an expiry: [expiry-and-the-timer.md](expiry-and-the-timer.md) |
| 13 | authority | **P3:** after all relays had rebooted, a leader whose own wall clock was behind signed before it had read another | 40,000 | After a gap it waits for a majority's clocks |
| 14 | authority | P1: with two of three wall clocks ahead, one by only 12 s, a new leader's wide bounds let the median move the early bound. Bundles expired up to 12 s early | 20,000 | Wall clocks only pick a rate within the drift allowance, and nodes keep each other's time across a change of leader: [authority-time.md](authority-time.md) |
| 15 | device | P5: an expired header on an unknown branch borrowed a sibling's skips, and a restored sender was told *delivered* of bundles that had expired | 50,000 | Ancestors that no run on record leads to are *unknown*: [runs-and-branches.md](runs-and-branches.md) |
| 16 | device | With the time in doubt, a checkpoint's late bound "proved" that no regrant existed, and valid sends were withheld | 50,000 | The proof goes by the early bound |
| 17 | authority | A maintenance was counted from a late bound that was 18 hours ahead, so the relay was not used for as long | 25,000 | It counts from the early bound, as every validity now does |
| 18 | device | Of two hedged joins one was answered and one refused, and the joined device stayed offline | 15,000 | A refusal no longer counts once it has joined |
| 19 | authority | A renewal just after a restore came before the grant's witnesses, and made a second grant. The first one's bundles stayed held | 10,000 | The recovered grant is extended too |
| 20 | device | **P1:** a restored sender's older branch began with an expired header. The recipient took it for part of a prefix that it had skipped on the other branch and recorded nothing, so the valid bundle behind it was never delivered | 100,000 | The position is recorded |
| 21 | device | P7: a gap in front of a valid bundle was written off with another branch's expired prefix, and the device said *caught up* 25 ms early | 100,000 | A gap goes only if all behind it has expired too |
| 22 | relay | P7: for up to 200 ms after a renewal, a verdict still reported the edge as held | 100,000 | A changed grant is looked at again at once |
| 23 | checker | A sender said *expired*, was restored, and said *withheld* after a real revocation. The checker judged the second word by the time of the first | 15,000 | Each word has its own time |
| 24 | authority | Wrong clocks had pushed the early bound 2 to 4 s past the truth, with the late one 30 hours ahead. Mended clocks were then ignored, yet too near the early bound to call an operator, and devices stayed *delayed* | 100,000 | The warning goes by the farther bound; and the fix for 14 |
| 25 | relay | P7: a restored device reported a gap, and the relay showed it its receipts before the comparison had brought the one that closed it. The device said *caught up* half a second early | 100,000 | A receipt that a merge brings is shown too |
| 26 | device | **P2:** a bundle was queued 0.06 s before its edge was revoked, and the edge granted again 0.3 s later. The sender was restored, took the bundle for never accepted, and sealed it again under the new grant. The gate was right | 100,000 | It goes only if it certainly followed the revocation: [regrants.md](regrants.md) |
| 27 | simulated operator | Two answers came in one turn, and it retired a signing key between inviting a relay and starting it. That voided the invite, as it should, and the zone stayed empty | 100,000 | It acts on one answer at a time |
| 28 | device | P5: a sender restored to an older run heard nothing for a day, since the one receipt of a batch named only later runs | 1,000, with many restores | The highest 8 runs get receipts; failing that, *unknown* on expiry |
| 29 | relay, device | **P1:** the sender had been restored so often that the live run's receipt was the lowest of nine, and was dropped. The recipient was then restored, was shown nothing of that run, and never closed the gap | 5,000, with the staged restores | The newest receipt is always kept, and the gap is closed without one |
| 30 | device | A Welcome that had waited 11 s in a suspended phone's socket turned its clock back, so a send after a regrant was dated before it, and withheld | 60,000 | A late Welcome lowers neither bound |
| 31 | relay | A relay that was cut off from the authority dropped a receipt for a grant that it could not verify yet. A sender who watched there heard nothing until the routine merge | 60,000 | It merges again until it has the grant |
| 32 | authority | **P3:** a Hello that had been 12 s on its way contradicted the time that a new leader had kept, and the leader believed the Hello. An expired bundle was released 0.7 s late | 200,000 | A Hello lowers no kept late bound: [authority-time.md](authority-time.md) |
| 33 | authority | It was restored to before a grant, and every relay lost power before any had synced that grant. The sender knew it, and its bundles stayed queued. Later the same for an enrolment | 200,000 | **Not fixed:** a stated limit, which the simulator now avoids |
| 34 | authority | `status` was healthy with the time bounds 13 hours apart, as the two readable wall clocks were as far apart. No operator came, and a send stayed undecided | 200,000 | The bounds' own width counts |
| 35 | authority | **P5:** after several restores a grant was missing, a renewal made a second one, and its bundles overtook the first's. The cause, inferred from the trace and reproduced in a test: relays were asked only for numbers after the last restore's | 200,000 | A relay's whole directory is recalled. A second grant can still arise if all of a partition's custodians are silent for 5 s: a stated limit |

The faults behind 12 and 14 were narrowed for a while so that seeds would pass, which was wrong. Both are back.

**For 33 a fault is narrowed.** The simulator had always left out a restore to before a grant or enrolment with no witness, but took a relay
that had only read it for one. It now looks at the disks. In 824 seeds that leaves 351 restores of 360, and 125 of 127 behind a
revocation (on different commits). The loss is real. Avoiding it would take answering either only once relays have synced it, which was not built.
Both halves were read by someone other than their author, and accepted: the design promises nothing when the authority and all its witnesses go back
together. Relays now sync grants up to 150 ms late, which widened that window.

For 35 we chose the whole directory over a cleverer range, since a log cannot know how far its lost self had got with adopting.
Any restore that lost a grant now costs as much as the loss of all data. That was not measured at full size.

No seed has shown a fault in the gate's revocation path, or in the rule for two copies.

## The long runs

The aim is 100,000 fresh seeds with no failure. `b5a530d` passed that, with the fault behind 33 narrowed. A clean run does not show
that nothing is left: `e21e06c` passed too, with 35 still in it, and from `13bd9fd` on, 6 of 613,000 seeds failed, for five different reasons.

| commit | seeds | failed | causes |
| --- | --- | --- | --- |
| `6f6a970` | 40,000 | 10 | 13, 14, and the checker |
| `735de15` | stopped after about 50,000 (by CPU time) | 6 | 15, 16, 17, and the checker |
| `8d58094` with the fixes for 15 and 16 | stopped after about 20,000 (by CPU time) | 1 | 18 |
| `33b9338` | stopped after 10,000 | 1 | 19 |
| `eeba6a3` | stopped after 2,000 | 0 | |
| `9618d9b`, with the clock errors drawn together again | 100,000, from 7000000 | 11 | 20, 21, 22; three of 14; five of 23 and 24 |
| `e9e13e2` | 100,000, from 8000000 | 10 | seven of 23; 25, 26, 27 |
| The fix for 25 | 50,000, from 9000000 | 2 | By their reports, 14 and 24 |
| `f4d4392`, the fix for 26 | stopped after 54,000, from 10000000 | 4 | One of 14 and one of 24; by their reports, two more of 14 |
| `8b49710`, with the fixes for 14, 15 and 24 | stopped after 15,000, from 11000000 | 0 | |
| The same with the staged restores, only seeds that draw them | 5,679, from 12000000 | 3 | 29; the checker twice |
| `002dfe6` | stopped after 63,000, from 13000000 | 7 | 30, 31; the checker five times |
| `d9d78ad` | stopped after 19,000, from 14000000 | 3 | The checker |
| `a5f007a` | stopped after 27,000, from 15000000 | 0 | |
| `f3179f7` | stopped after 70,000, from 16000000 | 2 | The check on stored answers |
| `13bd9fd` | 100,000, from 17000000 | 1 | 32 |
| `4282834` | stopped after 83,000, from 18000000 | 0 | |
| `865b360` | stopped after 59,000, from 19000000 | 0 | |
| `cd2de6a` | stopped after 30,000, from 30000000 | 1 | 33 |
| `955d12a` | stopped after 44,000, from 31000000 | 1 | 34 |
| `b741840` | stopped after 36,000, from 32000000 | 2 | 35; the checker |
| `e21e06c` | **100,000, from 33000000** | **0** | 1,280 simulated hours in 539 s, on 14 threads |
| `6dec632`, the fix for 35 | stopped after 61,000, from 34000000 | 1 | 33, for an enrolment |
| `b5a530d` | **100,000, from 35000000** | **0** | 1,279 simulated hours in 517 s, on 14 threads |

Runs were stopped to move to a newer commit, or once they had failed.

## With the faults whole

The aim became 300,000 fresh seeds, with restores to any entry and both checkers strict on branches. **It is not met: the last run had
twelve failures, of which one is fixed.** Runs were split over 8 to 40 machines of 8 cores, in batches of 5,000 seeds or more, so each batch owed every rare path.
A seed costs 45 to 75 ms of a core. The schedule shifts with every commit, so a seed that passes later proves nothing.

| commit | seeds | failed | causes |
| --- | --- | --- | --- |
| `7ffed98` | 8,000, from 40000000 | 0 | |
| `7ffed98` | 80,000, from 41000000 | 7 | 37, 39, 40, 41 twice, a report, a time in doubt |
| `7ffed98` | 400,000: 50,000 from each of 42000000, 42100000, … 42700000 | 28 | 36, 37, 41, the checker, reports, order, authority time. Not every one was traced to its end |
| `e296615` | 200,000, from 43000000 | 9 | 37, 38, 39; four of order, from a lease that was read late |
| `683d4eb` with the fix for 37 | 300,000, from 44000000 | about 200 | Nearly all 42. A miscounted notice (44104513); two of order (44155533, 44195308) are 48 |
| A draft of the fix for 42, only seeds with rotations and restores | 407, from 45000000 | 8 | The simulated operator restored the same backup again and again, and started nodes too early |
| `bb0d0a1` | 300,000, from 46000000 | 6 | 43, 44, 45, 46 twice. 46210267 is 48 and 49 |
| `777f1ca` | **300,000, from 47000000** | **1** | 47. No rare path was missed. 3,877 simulated hours |
| `3b2b330`, before its last rebase | 1,000, from 0 | 0 | |
| The same | **300,000, from 48000000** | **9** | The checker five times; 54 twice, 55, 56 |
| Before the fixes for 54 to 58 | 3,000, from 50000000 | 0 | |
| A draft of them | 4,000, from 51000000 | 1 | The audit of copies did not know of cancellations |
| `8232e92` | 20,000, from 52000000 and 55000000; 4,351 with restores and rotations; 2,659 with restored phones | 1 | 59 |
| `ad7394e` | 12,000, from 56000000; 3,177 with restores and rotations; 3,238 with restored phones | 1 | 60 |
| The fix for 60 | 4,000, from 59000000 | 1 | 62 |
| `2eba86b` | **300,000, from 60000000** | **12** | 63 to 66. No rare path was missed. The operators' model agreed on 20,010 seeds |
| The fix for 63 | 16,179 that restore behind a revocation, from 61000000 | 0 | |

| # | where | what | remedy |
| --- | --- | --- | --- |
| 36 | keys | A restore lost a rotation that only an absent relay or a phone had. The next rotation took the same epoch, and they refused everything for good | An epoch may have several keys |
| 37 | authority | A restored log adopted the newest placement before it was in effect, and waited for a majority of its own old witnesses, long removed. `status` also hid a removed relay that was still needed | Each placement carries the witnesses |
| 38 | authority | A delayed Hello from a relay's earlier boot reset what the running one had saved. Nothing committed any more | It is counted anew with each lease |
| 39 | authority | Directory numbers started from the late bound, which was seconds ahead in a lost reign. Phones passed over later cards, and their own revocation | They start from the wall clock, within the bounds. A revoked card counts whatever its number |
| 40 | device | A phone alone knew of a retirement | It tells the relay |
| 41 | device | Two Welcomes that were read late put the late bound, and with it the dates, 10 s ahead | Dates go by the early bound |
| 42 | authority | A log was distrusted for what it had adopted before the retirement. And the simulated operator did not restore once more when asked | The bulletin's time counts too, and it does |
| 43 | device | A second Welcome that had waited with the first ended the doubt about the clock. Bundles were dated 6 s early | It must come 500 ms later |
| 44 | device | After a retirement a phone did not fetch its directory again from a relay that had promised no number, and believed no receipt | It goes by the key too |
| 45 | authority | A recovery ended on two custodians that had missed a retirement, without the third. A confirmed grant was missing | They do not count |
| 46 | simulated operator | It went for the root key only once a write-off had been answered, which those witnesses held up | It watches from the start |
| 47 | device | **P5** (47030004). A backup held a bundle undated, and two restored copies dated it 4.5 s apart. The recipient was told *expired*, got later ones, and then got it from the other branch | The recipient remembers the ids that a notice has named. Later, the horizon came to cover the latest date that any copy can give: `no_header_stands_for_a_bundle…` |
| 48 | relay | P5: a lease that was read 3 to 8 s late turned the early bound back by as much, so a later branch was put first | A slow lease keeps the early bound of the one before. The first lease of a boot has none to keep |
| 49 | device | It took such a relay's bounds after a reboot. Better ones were not saved, since their late end was the same, and each restart brought the old ones back | Either end counts |
| 50 | device | 72062 at `77c2677`: a restored sender was told *unknown*, and its outbox went on saying that the bundle waited to be collected | What has ended is kept for a receipt, but not listed |
| 51 | authority | By reading: a wiped relay that had had a checkpoint and no cards was a witness | Its checkpoint can show that the log is old, and then it does not count |
| 52 | authority | By reading: once wrong clocks had put the numbers ahead, a restore gave out the lost ones again | Numbers also go on from the newest checkpoint's, by the time since |
| 53 | keys | By reading, a leak: `--retire-older` spared a lost rotation's key if no relay in reach knew it | Only one rotation can be unconfirmed, and the command passes over an epoch |
| 54 | relay | P5 (48192511, 48193397). With bounds over 65.535 s apart, a reread bundle's early bound was its late one less that span, so it went behind later branches | A second kind of record keeps it whole |
| 55 | device | P5 (48290532). A lagging relay gave a restored sender a new grant without the end of the old one. What was unaccepted there was recalled later, and came last | A grant's successor recalls it at once. Holding the new grant back would have let a stuck edge block a live one |
| 56 | relay | **A loss** (48215652). Relays had saved everything under key 2. A restore went back to key 1, whose papers, with new numbers, replaced those. The relays still reported key 2, so a repeated `--retire-older` retired key 1 within 70 ms. The next wipe could take no device back. The distrusted logs that we first suspected played no part | A relay withdraws its report when it follows another key. The leader believes no report beyond the key under which the link was opened |
| 57 | relay | By reading, the rest of 48: a boot's first lease that was read late had no earlier one to correct it | It is asked for again, up to three times in a row |
| 58 | relay, device | By reading, the rest of 39: a phone or relay with a number from an unseen lost reign missed news with lower ones, and the phone could conclude that it had no grant | The leader tells relays which numbers it gave. Any other starts from 0. A phone's saved number proves nothing |
| 59 | device | 52003747. A link's first ping had waited for a slow handshake, so that pause passed for the link's speed. When the link later died in silence, the phone waited over 15 s | The ping counts from the handshake's end |
| 60 | authority | 57012756. A deposed leader woke from a pause, took the reports in its sockets for fresh, and said *ready* while its successor's time was in doubt | It must have logged a checkpoint within 4 s. The simulator also waits for the present leader's word |
| 61 | relay | Delay (16611, on an earlier build). Bundles that expire a second apart were each in doubt for a moment, and each held up the next, for over 15 s in all | What is too near its expiry becomes a notice at once |
| 62 | authority | Delay (59002915, and 60195406 of row 66). A restored authority gave leases while its directory was not whole. Relays then looked fit and could give no verdict, and the phone went round them. Read from the frames; the relays' state was not inspected | A restored authority gives no lease until it is whole. No test of this row's own |
| 63 | authority | **A committed revocation was lost** (60018101). A retirement had reached one relay of three when the authority was restored. The restored log heard the other two, went on under the old key, and committed a revocation with them. After a wipe the third relay told of the retirement, and that revocation was dropped as a retired key's | Most relays hold a retirement's two new keys before any is told of it. So a log that hears of two later keys gives no lease until it has a new one. Two plain rotations look the same, and cost a `rotate-key` too |
| 64 | relay | **P5** (60050859). A restored sender submitted an ancestor again, 30 s later, to a custodian that lacked it. That arrival became the turn of both branches behind it, and the tie went by run id | An arrival only bounds the sending from above, so it flows to ancestors and never to descendants: `an_ancestor_that_arrives_again_late…` |
| 65 | authority | 60116326. Two wall clocks jumped 36 hours for a second, soon after every machine had rebooted. The late bound followed and never came back, so the edge waited for good | No wide time is signed: `wall_clocks_that_all_missed_the_outage…`, `once_every_wall_clock_is_off…` |
| 66a | device | 60214008, 60224101, 60228947, 60257441. A handshake that spanned a cut took 4 to 7 s and passed for a slow link. The relay then died, and the phone had a patience of 34 to 60 s | The Welcome's round trip counts, and a link that seems slow is pinged once more: `a_handshake_that_spanned_a_cut…` |
| 66b | device | 60288196. Quick refusals had counted as strikes, so dials to machines that then lost power were allowed 30 s | Only time-outs lengthen a dial: `quick_refusals_do_not…` |
| 66c | device | 60166952. A restored phone's three custodians were gone or starting. One was always free to retry, so it never asked the way | Retries take turns with the fallbacks: `custodians_that_are_gone…` |
| 66d | relay | 60221570. A stale relay had missed a resume, and said *suspended*, which sends no phone elsewhere | Stale comes first: `a_stale_relay_does_not_keep_a_device…` |
| 66e | relay, device | **Not fixed** (60015018, over 2 s in a drill). A wiped relay merged partitions and mailboxes at once from one survivor with 24 ms reads. A mailbox's merge took 1.5 s, and the phone left for the survivor just as it ended | See [below](#a-survivors-slow-disk) |

For 36, epochs taken from the clock were considered and not built. They change what operators see, and a second restore can still bring
back a key that a phone has never had.

After 52, numbers go lower only if a lost reign began with wall clocks ahead and wide bounds, and no witness has its checkpoints. 58 makes that cost
a download: after any restore, whoever had reached a lost number fetches its directory once. Feeding nobody until a majority has saved a reign's first number
would keep numbers from falling at all. It was not built, since a majority's fsync would then stand between each election and the next *caught up*.
What remains is a card or grant that *both* logs changed: whoever has the lost version keeps it until the numbers pass it. Revocations do not depend on that.

For 64 we weighed dropping the clock: a new run would ask for the edge's end, and join it. Every start of a sender, and so every `postern send`, would then wait for a conclusive merge before it
could seal anything, and positions that a backup already holds would branch all the same. It was not built. One case remained by reading, a bundle that is submitted again to
a custodian that lacks it. [Custodians now agree on its time](runs-and-branches.md#the-order-of-branches).

For 48, 54 and 57 we looked for an order of branches that needs no time. One custodian holds both bundles and saw which came first, but the recipient may ask
another, and third copies and merges arrive in any order. Its word would have to travel in every comparison. That was not built, so the order still rests on an
early bound within 2 s at the sender or at the first custodian.

The checker was wrong once more. A history has one expiry for a bundle, and one that was dated twice has two. It is now owed until the
earlier and barred after the later, and the simulator holds each parcel to its own envelope's.

And once more in the run from 48000000. It gave gaps to notices greedily, and used up the allowance for least counts while counted notices
were left. It now finds a matching, with the same allowance. The five seeds pass with that change alone.

A restore that goes back to the backup's signing key, after a rotation that retired nothing, is no leak and no loss: that key was never withdrawn.

## With missions, version 3 and the closed restore

About one seed in 2,000 failed. We had expected the order of branches, which goes by the clock. **None of the failures that we traced was that.** Most were one kind, a sender that is rolled back
with its memory ([version-3.md](version-3.md)). It hid the rest, so a failure is now marked `rivals` when relays have taken two bundles for one position. That excuses nothing.

| # | where | what | remedy |
| --- | --- | --- | --- |
| 67 | device | **P2** (116003162, from its description; reproduced in a test). A late joiner's copy of an order counted as meant for her present grant. So a regrant carried an order from before her edge's revocation | It is meant for no grant, and must have followed the revocation: `a_new_grant_brings_a_joiner_no_order…` |
| 68 | device | A report counted 21 for 13 bundles (1005701, 50375). Refusals during an outage had used up the patience for a receipt. The first `RECEIPT_AHEAD` then moved a healthy sender to a new run | Those refusals have their own count: `an_outage_before_a_receipt…` |
| 69 | device, relay | *Withheld* of a delivered bundle (144000928, 146006269, 134054026). One custodian answered, and lacked a receipt that every zone had on a disk. We read from the frames that it was not whole, and did not inspect it | An answer lists the edges for which its relay is whole. Without one, the sender hears *unknown*: `a_custodian_that_is_not_whole…` |
| 70 | device | The same (2000782). The receipts were asked for while the revocation was pending. The copy then waited 23 s for a checkpoint, and was delivered meanwhile | An answer counts only in the turn in which it comes: `a_copy_that_outwaits…` |
| 71 | device | The same (144005971, 146006332). The receipt came, but for another run: the bundle had moved, or a backup had held it without a position | Such a receipt makes *unknown* of all that can have had another position: `what_has_moved…`, `what_a_backup_held…` |
| 72 | relay | **No verdict, for good** (134092264). A phone changed relays, and acknowledged a long bundle of which the new relay had sent two chunks. The edge's plan stayed ahead of what was sent, which passed for a read under way. By reading, a suspension in the middle of a body did the same | Reads are counted: `downloads::` |
| 73 | device | Delay (209000989). A gap in front of an expired header counted as a doubt about the time from 15 s before its horizon | Only once the late bound is within 2 s of it: `a_header_behind_a_bundle…` |
| 74 | authority | **A committed revocation could be lost.** 212000987 showed only a resumption that lifted nothing. One relay's Hello had a checkpoint under a key that retires the first. The first half of the lists bore the first key, proved nothing, and settled the order all the same. A test in which that relay then dies lost a revocation | The leader waits 3 s for a list that vouches for theirs, and then takes from them what closes: `…that_vouches_for…`. Letting the late list outrank the log would not have covered the death. The exhaustive model was not extended to this |
| 75 | device | An order was shrunk though nobody had left (404001481). After a retirement the phone took any edition of the grant, and by the frames a lagging relay's first was from before the joining | A directory that lags ends no order: `an_old_edition_of_a_grant…` |
| 76 | relay | An expired header was called cancelled (304011927). Its sender shrank it 0.35 s early. We infer that a wall clock had raised its early bound after a reboot, and did not confirm it | Within the gate's margin a header counts as expired: `a_header_that_its_sender_called_expired…` |
| 77 | simulated operator | An edge stayed held (510004015). After the loss of all its data, the authority put the hold down to an earlier leaving. It passed over the operator's row and asked for `grant add`, and the operator took that for a grant | It does as it is told |
| 78 | relay | [Since mended](slow-disks.md) (505001227, over 2 s in a drill). A relay came back on an old disk that takes up to 13 ms an operation. It took 1.07 s to refuse a copy and then answered *busy*, by the frames since repair had filled its write queue | Repair would have to leave room for accepts. It is the writing side of 66e |
| 79 | authority | **An order was handed to a leaver** (905014102 on `707862e`). Two of six relays had her pending leaving when the authority was restored. The closed log took a retiring key before they answered. It then believed her card under the outgoing key, but not the revocation, so the repeated `mission leave` found nothing to do and said *done*. We had suspected the newest changes, but the cause is that two rings of keys judged the two halves of one change | Leavings and holds count by the keys that count on cards, under a request id of their own: `a_leaving_comes_back_with_its_card…`. Doubting the cards too would lose confirmed ones, and believing all that closes would let a forger revoke |
| 80 | relay | **No order committed, for good** (1232028105 on `bf3e3c5c`). Two of four relays held a pending leaving under the first key. The restored log signed with a key that retires the first, so it took only the leaving's measures, under another request (79). Those relays refused that list as a fork, and would drop theirs only once the retirement was complete, which needs a majority with leases. Any revocation under an outgoing key could do it, and so could a checkpoint with a higher number | A relay stops believing a key when the leader does: at a lease under a key whose card retires it. `a_revocation_under_an_outgoing_key…`, `a_checkpoint_under_an_outgoing_key…`. Left, by reading: an outgoing key's placement with a higher epoch stays until the retirement is complete |

69 to 71 are one mistake: no receipt was taken for no delivery. *Withheld* now needs an answer that could have shown one. One case is left, by reading. A sender hears of a revocation while it is
pending, and a relay that has not heard may still hand the bundle over.

The checker was too strict five times. Each case has a planted history that passes with the restore and fails without it.

| it flagged | why that is allowed |
| --- | --- |
| An order that came after a later bundle (126005098), and one that was never answered (2000757) or whose end was never told (79104104) | A backup held it unaddressed, so each copy of the sender chose the late joiners for itself. Histories now say when a joiner was added |
| A gap with a nameless notice, whose order came after all (126018093) | The recipient was restored in between |
| An order that came after its sender had heard *not a member* (146008326) | The same |

The audit of copies was too strict once (206013826). It looked for the bytes of a header that a second copy of the sender had dated anew, where relays keep the first. It now takes any header
of that bundle at that position.

The clock still orders branches, since no trace spoke against it. The case that [64](#with-the-faults-whole) left needs two different backups of one sender, and the simulator restores only the newest.

### Order and notices

| # | where | what | remedy |
| --- | --- | --- | --- |
| O1 | device | **P5** (711022209, 808034983). A backup held two bundles without positions. The restored copy gave the expired one up, so its branch lacked it. Both were queued in one millisecond, the tie went to the new run, and the second came ahead of the notice for the first | An expired copy still takes its position, so every branch has the backup's whole line: `a_bundle_that_expired_without_a_position…` |
| O2 | device | **P5** (717014280). A relay that was still merging sent a restored recipient its newest reminder first. A later one, for an older run, was counted again. The edge's total was then one too high, and the next expiry was counted as "at least 0" | What may lie among runs that were counted without a name is a least count: `a_late_reminder_of_an_earlier_run…` |
| O3 | device | **P5** (511023902, on `43deca6`). A cancelled bundle came whole on a second branch | `6ce853d` had fixed that since: the recipient remembers a cancelled bundle |
| O4 | checker | 806015643. The same, but the recipient was restored too, and had forgotten the notice | Too strict. A reminder names no bundle, so the recipient cannot tell this branch from one with new bundles, which it must deliver. The allowance for a forgotten delivery now covers a forgotten notice: `only_restores_at_both_ends…` |

O1 was within an allowance, for what a restored sender has given up. It showed only because the history leaves out a repeated *unknown*. We kept the checker as it was, and fixed the sender.

| # | where | what | remedy |
| --- | --- | --- | --- |
| O5 | device | **P5,** known by reading. What expired on a held edge took no position. It took no restore to show: the recipient had no notice at all | The sender is told at once, and the header stays in line: `what_expires_on_a_held_edge…` |
| O6 | device | **P5** (903008902, 909004709, 908020846, on `707862e`). The same for an order that a restored sender gave up after a leaving. The first guess was a tie in the times that custodians exchange, but the new branch simply lacked the order | The same: `an_order_that_a_backup_held_without_a_position…` |
| O7 | relay | **P5** (909023800 and 905025529 on `707862e`, and 900000389). A phone that did not know the time counted a validity from its backup, so a bundle expired before it was queued. A relay could store no time of sending after an expiry, and that header took its whole branch back | A bit says on which side of the expiry the time lies, up to 49 days: `a_header_that_comes_after_its_expiry…`. With only that change, both seeds on `707862e` run as before until the times differ, and pass |

**Restores to any backup.** Half of a phone's restores now go to an older backup, which may be of a branch that an earlier restore had left. The history names the backup, and the checker follows
a sender's memory through them. Of over 3,000 seeds that restore a sender again and again, one failed, for O7. The checker in `conformance/` knows only restores to the newest, as its histories have no others.

**O4, reviewed by someone other than its author.** The promises allow it, though only just. A restore "brings back what was given up in the outbox since the backup, and that may then go", and with both ends
restored, what the recipient has forgotten may come behind later bundles. The page said "come again", which a bundle that had only had its notice cannot do, so it now names that case. The recipient cannot do better:
a reminder names no bundle, and the same parcel could be a new bundle that P1 obliges it to deliver. But the excuse was wider than its reason, since any restore of the sender would do, even one before the bundle
was queued. It now takes a backup that held the bundle. One looseness is left: a notice of cancellation without ids counts for every bundle that was asked to be cancelled by then.

**Reports.** Both checkers hold each report against the history, but both left out edges with a restored sender or a new grant, where they only checked that no unknown bundle is named.
Two places can only raise a count, so `tools/history` now applies the lower bounds to restored senders too. The simulator also checks those edges by places, which a history lacks.

### A survivor's slow disk

For 66e we guessed that mailboxes' merges should go first. To see the tail we forced that drill, with disks of up to 22 to 30 ms an operation and 15 to 30% long bodies.
Each variant had 4,500 restarts, against a bound of 2,000 ms.

| until every phone is caught up, ms | median | p99 | p99.9 | the worst three |
| --- | --- | --- | --- | --- |
| As it is | 330 | 1,250 | 2,000 | 2,110, 2,570, 2,780 |
| A partition's answer waits for mailboxes' on its link | 330 | 1,220 | 1,900 | 1,970, 2,040, 2,250 |

That is no cure, and it could starve repair, so it was left out. In the worst runs the survivor's disk, at about 70 operations a second, is the limit. It reads a record up to three times: for the partition's merge, for the mailbox's,
and for the phone, which has come back by then. An answer would have to leave out what another has sent on that link. But then *complete* would rest on the asker having kept parts of a different merge, and
*caught up* rests on *complete*. What worked was [to ration the disk](slow-disks.md).

## Wrong guesses

- **That random faults would do.** Builds without the hearing, or without the majority that saves a revocation, passed 600 seeds.
  They need a commit, a restore and a cut within the same second. Five faults now stage such a worst case, and leave the rest to
  chance. [mutations.md](mutations.md) has the figures.
- **That the promises would break first.** 85 of the first 1,500 seeds failed, 56 of them by the simulated operator's fault, and none on the checks for P1 to P7. Demanding progress at the
  end found four of the first seven bugs.
- **That "stored, so on two disks" was only a quicker P1.** It was this check that found 9, seconds before any history showed a loss.

The checker was wrong these times, each by being too strict, and was changed:

| it flagged | why that is allowed |
| --- | --- |
| A restored sender that calls a delivered bundle expired | Its backup says that the bundle never left |
| A bundle that was given up, and that a backup brought back behind later ones | It is on another branch |
| A bundle lost that two stale relays accepted under a revoked grant | The design allows it. The simulator's history had not said that relays could be stale |
| A notice that undercounts, and a forgotten bundle that comes again after later ones, once the sender was restored | The recipient cannot see where the branches part |
| An expired bundle that is counted twice | It had no position in a backup, took one on two branches, and a header that stands for it does not name it |
| A bundle delivered before its predecessor, or the notice for that | The restored sender had given that one up before it had a position on this branch, as expired or as withheld |
| A bundle called stored, 0.04 s before its expiry, that was on no disk | Its recipient had signed it off as expired, within the allowance for that |
| A pause of a dead relay, and bytes queued in a slowed link | Both are artefacts of the driver on real processes |

It was too lax twice. It allowed a bundle to go again under a regrant when its sender could not tell which came first, which hid most of 26.
And it passed a history from real processes in which sends under a fresh grant were withheld. Only the simulator had checked that.

## Large batches on the way to 0.3.0

The aim is 500,000 fresh seeds in one go. **It is not met.** *Restores* means `--with "authority restored around a retirement"`.

| commit | seeds | failed | what |
| --- | --- | --- | --- |
| `f1ac070` | 100,000 | 36 | Mostly two bundles at one position, and senders told a falsehood |
| `95e6652` | About 125,000, and 86,000 restores | About 23, and 20 | All but four had two bundles at one position |
| `43deca6` | 281,000 | 5 | None of that kind: [positions are proven](proven-positions.md) |
| `a7d8e10` | 402,000, and 158,000 restores | 9, and 4 | Below. No rare path was missed |
| `2c8d191` | 504,000, and 168,000 restores | 3, and 3 | Two P5, two delays, a refused join and a wrong date |
| `707862e` | 196,000, and 84,000 restores | 11, and 0 | Most came in with the fixes of the hour before. One was a leak (79) |
| Just before `c587f32`, with its fix | 370,000, and 129,000 restores | 4, and 1 | One false *withheld*, and four delays |
| `fc0116c7` | 379,000, and 127,000 restores | 1, and 0 | An order stayed queued |
| `bf3e3c5c` | 225,000, and 86,000 restores | 0, and 1 | A deadlock (80) |
| `da6f2db9` | 378,000, and 126,000 restores | 0, and 1 | **Open:** 1332078314. Its machine was lost during the batch, and its range was played again |
| `c71ef753` | **448,500, and 103,193 restores** | **1, and 0** | **Open:** 1430029938 |

Both open seeds replay on `c71ef753`. Both are delays.

| seed | what is known |
| --- | --- |
| 1332078314 | A partition stays *delayed* for good after restores around a retirement. Five relays take the restored log's placement, and within 60 ms one with a higher epoch, just before they retire the first key. One relay stays on the lower epoch, and refuses its peers' placement as signed with the retired key. It looks like the case that row 80 left. Not traced further |
| 1430029938 | A phone stays *unreachable* for 15 s with two custodians in reach. Not traced |

A fix is itself the likeliest source of the next failure: the rate rose fourfold from `2c8d191` to `707862e`, while eight mechanisms changed at once. A batch after each hour's changes found those within ten minutes.

These replay on `a7d8e10`.

| seeds | what failed |
| --- | --- |
| 711022209, 717014280 | P5. Both are [traced and fixed](#order-and-notices) |
| 717013547 | A sender heard *withheld* of a delivered bundle whose receipt relays had. [Traced and mended](withheld.md) |
| 717007102, 719032295, 704116657 | An order was given up as *not a member*, though nobody had left. In each the authority was restored within 8 s of the joining, so the joining may have been lost. [Traced since](ranks-and-outages.md#orders-that-were-given-up-as-not-a-member): that is so in the first two, and the third is a bug |
| 716018158 | A phone stayed delayed with two custodians in reach. Like 801019455, its handshake had been held up, which gave that link up to a minute's patience. [That is 8 s at most now](device-links.md#silence) |
| 708027692, 709011813, 704112947 | A drill: a bundle was not accepted in time. [Slow disks](slow-disks.md) |
| 713019052, 706142057, 704181110 | A drill: a phone was not caught up after 2 s. The same |

The operators' model agreed on 20,000 seeds at `aed22e8`. At `43deca6` five had disagreed, for two faults that a fix of that same hour had brought in.
The month of rosters passed once with 40,000 devices, at `95e6652`: 655,051 bundles collected, 83,881 of them after being held, and 23,103 notices. It took 26 minutes on 8 cores, and 25 GB.
It passed again at `9c443d1` with the same counts, and there the model agreed on 20,000 more seeds, as it did at `c71ef753`.

## Batches on the way to 0.5.0

In seed 3300100153, on a branch, the audit of stored answers missed a piece. A restored sender had submitted it again, and the relays kept the first header. A core dump showed both: their bundle was queued undated, and the two copies had signed times 5 ms apart, with one expiry. The audit knew of two datings only by two expiries. It now lets the time of queueing differ, for such bundles alone.

In seed 2500013971 at `7f26f81a`, the check of dates took a phone's first guess, 57 years off, for its date. It held that a phone which knows the time, and whose store works, has dated everything. But that goes in steps, and a full disk had rolled the first back. A guess now counts as a date once it is in a submitted header, or a copy has ended by it. Every other expiry is checked at once, as before.

In seed 2500011062, on the same commit, a long Welcome left a tiny budget no room for mail. The verdict was *suspended*, so mail counted as dealt with, and the call was neither done nor out of bytes. After the `resume` the relay had no credit with which to reach another verdict. Mail now stays owed during a suspension.

**Open:** seed 2500009293, on the same commit, calls a phone delayed for 15 s. It was downloading all that time, from disks that take up to 21 ms for each operation, and changed its link eight times while relays refused its own bundles as busy. The check is unchanged.
