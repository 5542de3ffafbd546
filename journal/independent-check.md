# Checking the promises from outside

## The problem

The client, the relay, the fleet and the first checker share a wire crate and one reading of the promises. A mistake in
that reading passes all their tests, and nothing showed whether `docs/protocol.md` was enough to write a client from. So
`conformance/` was written from the design, the docs and the `.proto` files, without opening a Rust source file. Test
names were listed for `docs/promises.md`, and none of their bodies read.

## Choices

| question | choice | why |
| --- | --- | --- |
| TLS with raw keys | GnuTLS through `ctypes` | Python's `ssl` cannot, and Debian 12's OpenSSL 3.0 is too old. Nothing else was tried |
| HPKE | `cryptography`'s own | It is needed for Ed25519 and AES-GCM anyway. `pyhpke` came later, for the exporter of [run keys](run-keys.md) |
| When did a frame arrive? | Sample `FIONREAD`; a frame came after the last sample that did not cover it | A lower bound cannot accuse a relay wrongly. Just after a commit it is exact, as the thief takes a sample then. Kernel timestamps go wrong: see below |
| Random faults or stories? | Stories with random details, and one random storm | An accepted bundle's only copy being away takes four faults in order, which a short random run seldom draws |
| Whose devices? | Both | Workloads go through the Rust library. They cannot state a suspension, a quarantine or a report, so the Python client plays those |

## What it found

| finding | kind | outcome |
| --- | --- | --- |
| `postern-fleet` reported broken P3 on 5 of the first 9 new workloads, and both checkers agreed | The recorder | Every late handover was to a stalled reader. 14 bundles that were sent over 1.2 s had one arrival time, while a reader that sampled its queue saw such bundles come in time. The fleet's reader counted the bytes that it was allowed to read, not those that it read, and was mended. It takes a stalled reader and a validity of seconds together to show |
| Three handovers 5 ms after an edge's revocation, to an honest device, once | Probably the recorder | 23 frames had one time, and were read 86 ms later together with the news of the revocation. The kernel merges waiting segments and keeps the latest stamp. That history cannot say when the frames really came |
| An offline sender gave up a bundle as withheld that it had queued 134 ms after a new grant. The first checker passed that history | The library | It took a checkpoint's late bound, 20 s ahead after a clock step, as proof that no new grant existed. The simulator had found that minutes earlier. The same workload gave up 39 copies offline before the fix and none after |
| Bundles that were queued 1.3, 2.3 and 2.7 s before a new grant went under it. The docs said "about half a second" | A doc | They were queued after the revocation and never accepted before, so no promise was broken. Each time a relay was frozen or stale. The limit is now stated as it is |
| *Caught up* 23 ms after a lapsed grant was renewed, without the held bundle, which came 195 ms later | An unstated limit | The design has a relay judge a lapse by its checkpoint, which can be older than the renewal. It is now in `docs/promises.md` |
| The Python client told of 4 expired bundles where there were 3 | `protocol.md` | It did not say what a skipped prefix means for ancestors in other runs. That one failure was not traced, but a late header explains it. The Rust library gets that case right, the page now has the rule, and a test holds both to it |

All else in `protocol.md` worked as first read: the handshake, joining, leases, names, both directions of sealing, uploads and
receipts passed on the client's first run.

## Wrong guesses

- The checker first called any bundle old that was queued over a second before a new grant, and demanded that a renewal
  work at once. Both are stricter than the design, and were loosened after the findings above. Planted violations still
  fail: an accepted bundle under a new grant, and a bundle that is held 10.5 s after its renewal.
- It also demanded delivery before the expiry. A starved driver then told two devices of bundles 222 ms late that had
  been handed over 1.2 s in time. The library documents that, so the handover is what is judged now.
- The stalled readers' late times were first put down to merged segments. The cause was in the fleet's own counting.
- The thief stopped reading at its caught-up verdict. A thief that stalled before the bundles were sent therefore
  recorded nothing, and its test of expiry could not fail. That showed only when an experiment with a known answer came
  back empty. A test now has a stalled reader that is *not* revoked, and demands late handovers of it.

## Reviews of loosened checks

Each was read by a model that had not written it, against the design. Changes to the first checker ran on 5,000 new simulator
seeds before they went in.

| loosening | verdict |
| --- | --- |
| A bundle queued within 1 s of a regrant may go under it | **Not justified** where it was queued before the revocation: old bundles stay dead. The library was mended, and both checkers now allow no margin. What was queued after the revocation may still go |
| A renewal need not work for 10 s | Justified. The design has a relay judge a lapse by its checkpoint, and a renewal has no commit |
| Expiry is judged by the handover alone | **Too wide.** A collected bundle may wait for the application, but any delay passed, so the library's own check went untried. Bounded to 2 s or the device's next start, it found the late `Welcome` below on its first run |
| Word of an expiry is expected only if the history holds a receipt | **Not justified.** A system that sent no receipts would have turned its own check off. The recorder now says whether senders follow them, and they do in `chaos`. They must also hear of revocations, which nothing had demanded |
| On a restored sender's edge, an expiry notice covers all that has expired | **Too wide.** It applied when nothing had branched, and spare counts paid for later gaps on every edge, as did notices of a restore. Each gap now takes a notice that came after its expiry. Counts may fall short only by the sequence numbers that a restore used twice |
| Releases may stop 2.9 s before an expiry, not 2 s | Justified, by the 0.9 s that the gate now leaves a killed relay. A notice of expiry still may not come more than 2 s early |
| A bundle that a restored sender gave up needs no notice before later ones | Justified: it has no position on the new branch. Its notice is still demanded by the end |
| A bundle that waited in a sender's backup may be counted once more for each restore | Justified. It takes a position on each branch, and a header that stands for it does not name it |
| The simulator lets a bundle be called stored with no copy in the last 2 s of its validity | Justified, as it applies only once the recipient has signed for that position |
| The same if the restored sender withheld it | Justified: order is promised within a branch. The bundle is still owed on its own |
| `withheld` is judged at its own time, not at the bundle's first refusal | Justified: a restored sender can give one bundle up twice. This was most of the simulator's "withheld under a grant" |

| replaced test | verdict |
| --- | --- |
| The simulated operator acts on one answer at a time | Sound. It had voided its own invite, and no fault was narrowed |
| `an_outage_of_the_authority_…` gives the bounds 600 s to close after a restore | Weaker in precision, by design: wall clocks only slew. Stricter in safety, as it checks the bounds every second. The cost is now a stated limit |
| An authority's log is never cut on a record's boundary | As strict. That cut leaves a sound older log, which the rolled-back voter's test covers |
| The flood test counts deliveries and no longer compares the inbox | Stricter: traffic now runs during the flood, and the history checker judges order and content |
| The report's test waits 3 s before it grants | As strict in what it asserts. It steps around a stated limit: a bundle that was submitted twice on an edge as old as a relay's boot is *unknown* |
| The simulator restores the authority only once each grant is on a relay's disk | **This narrows a fault.** The loss is real: a confirmed grant goes if the authority is restored and every relay loses power before syncing it. The design makes no promise without a witness, and the limit is stated, but clean seeds do not cover it |
| The resumed session uses a real ticket | Stricter |

**The late `Welcome`.** In five minutes of `chaos`, one bundle in 1.6 million reached the application 2.2 s after its expiry, though it
had been handed over in time. A starved device had left its socket unread for 3 s, just as the authority came back. A `Welcome` that
waits there was taken for the present when it was read, which set the device's clock back. That run has no trace to prove it, but a direct
test shows the fault, and a suspended application would have been minutes behind. A `Welcome` no longer turns the clock back.

## What later repeats found

Neither the simulator nor a test had drawn these.

| finding | how | outcome |
| --- | --- | --- |
| After all three authority nodes were wiped, the leader answered operators from an empty state for 0.2 s, until a relay showed it a placement. A revocation that skips unknown names then matched nothing | `repeat`, seeds 1522820569 and 1233872639 | A node remembers that its network is in use, and operators wait |
| **P2:** a waiting `revoke` polled by number. A restore can lose a pending revocation and give its number to another, whose commit the command would have reported | Reading the code behind the first | It follows its request's id, and fails if that is lost. The fleet asks again |
| A renewal for 10 s came before a wiped authority had the edge's grant back, and made a second one. The edge stopped when that lapsed, though the first ran for a day | `repeat`, seed 1233872639 | Such twins share the later end, and are renewed together |

## What this does not show

It runs on one machine, with no power cuts, at some hundreds of bundles a second. A killed process keeps its page cache, so
a missing `fsync` would pass. P4 is judged only while the history proves that a relay had no authority; a fault on
`authority:leader` proves nothing, as the history does not name the node.

## Runs

Release builds on a shared 32-core machine at a load average of 70 to 200. Each seed is six clusters.

| seed | took | result |
| --- | --- | --- |
| 1123041724, with nine of the storms | 3 min 12 s | The stalled readers' dates, and the renewal |
| 745771925 | 5 min 6 s | The handovers 5 ms late, and the bundle that was given up. The fleet now dates every frame from a thread of its own |
| 909706053, `--jobs 4` | 4 min 52 s | Only the deliveries 222 ms late, in one run. That history passes the corrected check |
| 1350526885, debug build of `9618d9b` | | No promise broken |
| 482002364, debug build of `eb067be` | under 4 min | No promise broken |

`conformance/run` took 66 s on two cores of that machine.

After the reviews above, at a load average of 20 to 140:

| seed | result |
| --- | --- |
| 874931509, 557412726, 66642727, 81695412, 902720097, 1165232974, 1135795029, 2138217673 | No promise broken |
| 1176330341 | The second checker's own mistake. It took the Python client's earliest time for a frame as its latest too, and so put a handover before its grant, and 3 s before the bundle was sent. The client now records both |
| 1522820569 | The wiped authority's empty answers: two revocations were never reported as committed |
| 1233872639 | The same, which hid a renewal from the recorder and so showed as P3; and the twin grants |
| 1651060931 and 1377233316, on `cd2de6a` | No promise broken |
| 1372562232, on `514784b`, after the last fix | No promise broken |

## Chaos

The first run of 30 minutes (`f26c3cf`, seed 4011258423, load average 51 to 214) exited with 1. P1 to P7 held for 9,585,655 accepted
bundles, but senders did not follow receipts, and the checker reported 5,612 times that they were not told. The timer killed workers
up to 70 times. An attempt before it was stopped after ten minutes, as its driver [dated handovers late](fleet-driver.md).

Two runs of five minutes followed, at 5,000 bundles/s, with senders following receipts. A sampler read each worker's
`/proc/PID/schedstat` every 50 ms, to explain each kill by the dead-man timer.

| commit | load average | first checker | second checker | kills in a pause | other kills |
| --- | --- | --- | --- | --- | --- |
| `02e0e92`, with the tightened checker | 70 to 110 | Held, 1,630,476 accepted | The late `Welcome` | 1 | 0 |
| `078918b` | 85 to 119 | Held, 1,627,177 accepted | Held | 18 | 7 |

The seven came within 40 s, at the top of the load. Each worker was runnable, and had waited for a core for about 90% of its last
3 s, with 52 to 183 ms of CPU in all. Six had handed over a bundle that expired 0.9 to 1.5 s after the kill. That points to the
timer for expiries, which leaves 0.5 s to fence, and not to the lease's. They were starved rather than busy: all twelve relays
together needed about two cores. A wider margin would spare them, and would make short validities useless.

The second run of 30 minutes, on `cd2de6a` with a new seed, passed both checkers at the first attempt, and the timer killed only paused
workers. Its figures are [with those of release 0.1.0](figures-of-0.1.0.md#thirty-minutes-of-chaos).
