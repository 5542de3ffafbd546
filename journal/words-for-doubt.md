# Every answer has a word for doubt, and a bound on how often it is used

It ends truth-650, truth-772, truth-930 and truth-931. [clocks-and-new-grants.md](clocks-and-new-grants.md) has the same for `in_doubt`.

## `maybe_late` (truth-650)

A newer backup's undated bundle came unmarked behind an older backup's mail. No mark of two values is right there: the same headers come
where the bundle is truly the last word, and marking that was truth-204. Seed 10385 of 0.6.0 is this bug too, and the checker was right.
Its bundle's expiry ends in 613 ms, a backup from 17.5 s sent mail at 33 s, and the one from 30.3 s sent the bundle at 34 s.

| option | outcome |
| --- | --- |
| Set `late` in both courses | Applications would drop a restored phone's true last word again |
| Make `late` a type with three values | Breaks every program that tests it |
| **A second flag, in place of `late`** | Chosen. It is set where the signed earliest time makes a bundle late, and its arrival does not |

A program that ignores the flag behaves as on 0.6.0. Histories record either mark as `late`, so the checker's rule that nothing is marked without a restore covers both.

## *At most* (truth-772)

A repeat is known by its id, and relays keep only the last 1,000.

| option | outcome |
| --- | --- |
| Report sets of ids only | Relays would keep an id for each handover of 30 days, and the five documented counts would go. Not built |
| Say *at most* wherever a bundle has no name | True, but every large revocation would say it with no fault, since 3,000 phones get 33 names each |
| Say it after any bundle without a close time | A repeat has none, but nor has what a phone queues after two minutes offline |
| **Say it where an edge has branches, and a position has no name** | Chosen |

A store remembers a sent bundle for the longest validity, so only another copy repeats one, and that makes a branch. The test that was expected to fail had put its repeat on the
original's own line, and demanded an exact count. It now plays a branch, and demands the word. A Rust program that shortens `remember_sent` and sends a forgotten ticket again has sent two bundles.
With *at least* too, a count says *about*.

## A handover after the commit (truth-931)

A relay dates a handover by the late bound of its lease's time, which was up to 428 ms ahead of the authority's own.

| option | outcome |
| --- | --- |
| Log the early bound | Cancellations compare the same field, and need the late one. Old logs would stay wrong |
| Always show the earlier of handover and commit | A report could then never show a breach, and a leaver's open edges do get mail after the commit |
| **Show the commit where it has closed the edge, and the relay's time is within 10 s of it** | Chosen. No lease is older, so no clock explains more |

The headings now say *before*. On a leaver's open edges the bound can still be after the commit.

## Files (truth-930)

A file is one run on its edge's other lane, so testimony lists runs: signed for, signed off, handed over by this boot, and waiting. The authority takes their union, and clearances decide between
*never handed* and *unknown* as for bundles. A relay cannot tell a file's last piece from its receipt, so a part counts as the whole.
Each boot keeps the last 1,000 runs that it has handed over on a lane, at 8 bytes each, since a thief can sign off what he has read. The logbook would not do: it has only last pieces.
Testimony from before 0.7.0 has no files, and the report then says that they are not counted, and not that there were none.

## How often an answer may doubt

The simulator counts ten kinds of answer, and how many of each doubt. A seed fails if one doubts without a cause, and a batch if one doubts too often.

| answer | doubts in 1,244 seeds | worst in 300 | bound | cause that it needs |
| --- | --- | --- | --- | --- |
| A copy's end is `unknown` | 22% | 25% | 32% | That copy has expired, is cancelled, revoked or an order, or one end was restored |
| A file's end is `unknown` | 22% | 25% | 34% | The same |
| A copy is `in_doubt` | 0.04% | 0.08% | 1% | The same |
| A bundle has no `sent_at` | 0.3% | 0.6% | 2% | A phone was restored or lost power |
| It is `late` or `maybe_late` | 0.8% | 1.9% | 3% | A phone was restored |
| A notice says *at least* | 6% | 9% | 13% | That, or an expiry |
| A cancellation is *maybe*, though the bundle has left no relay | 65% | 75% | 85% | None but the request. One drill demands *cancelled* where nothing fails |
| A report calls a bundle or a file *unknown* | 30% | 33% | 42% | A fault of a server, a restored phone or a false receipt |
| It says *at least* | 81% | 83% | 92% | The same |
| It says *at most* | 3% | 5% | 10% | The same. Two seeds in 1,200 said it with no restore, both after an empty disk. A custodian that lacks a receipt probably sees a branch |

We had guessed that an `unknown` needs a server's fault. Runs with one kind of fault at a time (`--only`) showed it with nearly every kind, so its cause is checked for each copy.
Three of those were read. In one, an expired bundle seems to have been written to a phone that had left without a word. In two, custodians answered late, and one of those then got its exact word.
They also showed *at least* in notices with no restore, where several expired bundles are counted together. That was not traced. A header names only its parent run, so runs that have expired probably look like a branch.

The shares are high since a run lasts about as long as a clearance, so one restart leaves all its mail in doubt. They hold the present level, and say nothing of a real network's.
Causes were first lists of faults by name. Six new faults broke those within the hour, so they now come from what happened to a phone.

## Review

- **A held edge that reopens (truth-934).** The report showed the commit for a handover that came seconds after the reopening. It now keeps the relay's time on an edge that is reopened or released within 20 s.
- **A leaver's open edges** stay as they are. Testimony is gathered after the relay's confirmation, so a handover on such an edge can truly be after the commit. The late bound is the only true time.
- ***At least* after plain expiries** is true, and is what the protocol asks for. A header names its run and that run's parent. If the recipient has had neither, the runs before them may be its own line or a sibling, and `pass_ancestors` cannot tell. An exact count needs a longer lineage in each header.
- ***At most* with no restore.** In the seed that we read, one custodian had a run's receipt but not that of its parent, whose bundle still waited there. The report counted that bundle twice, 10 for 9, so the word was needed.
