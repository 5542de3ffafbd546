# Doubt holds mail

**The problem.** Wherever 0.6.0 could not tell whether a permission still stood, it kept it. One `Seconded` refused a whole roster, a `Terminated` phone read the next order, and `status` said that all was well (permit-950). Without ids, a namesake's row gave a leaver's phone her mission, with exit code 0 (permit-951). Two older bugs, permit-675 and permit-753, had proofs that no fix exists. Both proofs weighed only keeping and destroying. Holding is a third answer: it leaks nothing, and it loses nothing unless it lasts until the mail expires.

## One kind of hold

A *hold* on a phone is a suspension whose cause is the doubt (`state/doubts.rs`). Suspensions already had causes, so a hold needed no new measure, relays of 0.6.0 obey it, a restore brings it back, and settling it leaves an operator's own suspension alone. Since held mail expires, `status` lists each hold as a problem. It reads them from the causes, and not from the audit.

## A refused roster

| option | verdict |
| --- | --- |
| Apply the good rows, and skip the bad ones | A skipped row looks like a leaver, and a fault in one row often says that a whole column means something else |
| Make the sure leavers leave | A leaving drops the mission's orders on edges that stay open. A file that is known to be faulty should destroy nothing |
| Suspend whoever is missing from the file too | The commonest damage is missing rows. The one that cannot be read may be the dispatch server's |
| **Suspend those of whom a row says so** | Chosen. Someone who is only left out reads on until the file is mended, and `status` says so in those words |

Most refusals happen in the command, before the authority sees a row. So the command reads the file again leniently and sends `HoldLeavers`, after its own refusals and the authority's alike. The rows go through the sync's own code, so slipped ids and namesakes hit nobody. We had planned to demand an id. But a roster without ids would then have no protection, and its successful sync goes by names anyway.

The guard is the sync's: 2% or two phones, and never all. Past it nobody is suspended, since nothing says which rows to believe. It counts only new holds, or a job that fails for three nights would stop protecting.

A held phone counts as a leaver for its return. Otherwise the obvious way to "mend" a file, dropping the status column, would have resumed it.

The refusal is on a card for each set of missions that keys are limited to, so one mission's good roster does not hide another's refusal.

## Namesakes

No reading of a file without ids tells a mover from a leaver and her namesake. We weighed three answers. Refusing the file keeps that night's leavers in. Applying the row and suspending the phone loses no order of a true mover, but stops a server that merely gains a mission. **Keeping the row out** takes the old mission, which is right in both cases, and needed only the path that doubtful returns had. Its cost is that a true mover misses her new mission's orders until `--same-people`, and that a job of 0.6.0 without ids needs `--move-by-name`.

Ids count as absent if they run from 0 or 1 without a gap. A bare `id` heading alone does not, though it does for a return: movers are far commoner than returns, and most such columns are real ids.

A script's `device add` of an unjoined name is refused (permit-214). We had feared for the repeat after a lost answer. But a first try that nobody heard of is already answered as an addition, from its plan, and an `Idempotency-Key` marks the others. A refused request must leave no note under its key, or its own repeat would pass.

## Slips that become missions (permit-952)

0.6.0 knew `#N/A` and errors that end in `!` or `?`. A longer list would miss the next language. Asking about every new mission would refuse each first sync and each new department. So it goes by the harm: a new mission may not take a phone out of one with a rule, whatever it is called. A joiner leaves nothing, so there the form decides: marks that no team's name has, or one of seven literals. **A plain word in a joiner's cell still makes a mission.** The sync names it as new.

## Places and zones with no known author

A place that an old import of one row may have given is suspended by the first sync that leaves it out, unless the mission's fill gives as much anyway (permit-675). `mission join`, `mission leave` or a roster that lists it settles that.

If a restore has lost whose zones a stolen key changed, `--issued-by` gives every zone without an author a card that names one stand-in act, and suspends that act (permit-753). Naming the key on those cards was simpler, but a repeated revocation would then have taken the guess for a fact, and removed the zones. A roster that states a zone settles it. The cost is that a zone's announcements stop for everyone until that sync.

## Defaults

- **A late repeat without a key** (permit-955). Requiring a key would leave a stolen phone running while a script is mended. So the phone is held, and the answer is 409, since *committed* would be false. An edge that was revoked and granted again is held in the same way (permit-957).
- **`mission set`** (permit-956) previews only what can narrow a rule, and asks only if an edge ends now. The request carries the number that was agreed to.
- **The guard** counted whoever lost more missions than she gained (permit-953). It now counts those who are not listed. A lost column of second missions still meets the guard on edges.
- **A leaver's invite** (permit-954) is refused, and not voided, so it works again if the file was wrong. One that an operator makes after the leaving joins.

## What failed

We first took a phone for a successor if its `line` was another phone. The operators' model, with the two new commands, failed 10 seeds of 200: after a restore, a name's line is whichever card came back first. It now counts the name's phones.

## Review

- **The new refusals leaked** (permit-958). Most rosters drop a leaver's row. On a night with a new department, 0.6.0 took her out, and we refused the file and let her read on. If the file passes every guard once its doubtful rows are believed, nothing suggests lost rows. The refusal then carries its leavers, and they are held. We would rather have kept only the doubtful rows out. But a joiner's rows are taken before the last frame says which missions are meant.
- **A refusal spent the caller's key** (permit-959). `HoldLeavers` went under the sync's id, and was noted as its answer. So after the advised `mission set`, the same request was told that it had been done. A fresh id for the hold was our first idea, and is wrong: the late repeat of a sync that had succeeded would then suspend those who have since come back. The hold now obeys the id without spending it.
- **An import made `#NV` a mission** (permit-990). It now has the sync's check of a name's form.
- **Nothing but a sync cleared a refusal** (permit-991), and on a network without rosters a sync makes everyone a leaver. A time limit would hide a job that has stopped for good, so an operator dismisses it.
- **To resume one of two keys freed the zones of both** (permit-992), since they shared the one stand-in act. Each untraced request now has a stand-in too, and the zones are freed with the last.
- **0.6.0's command said of every refused sync that it may be done in part** (permit-993), and exited with 3. It announces a sync with a request that no longer exists, and took the error for an interrupted try. The announcement now gets a harmless answer.
- **A leaver's invite was called unknown, expired or used.** The refusal is right, and the simulator was wrong to forbid it. Its words now say when the invite works again. The simulator now leaves late joiners off the roster on purpose, and demands that a try after the return joins. Even so, only 1 of 320 seeds with that fault met the refusal.
- **The harness gave every scene the new options,** so none of them saw the defaults. A scene now asks for them.
- **The model's stack overflow** was rayon's doing: a worker that waits for another pool begins its own pool's next job, which was the next seed. Such a caller now does the helpers' work itself.

Three things stay, since the same bytes are also a correct request. A damaged file that lacks a row is the same as one whose person has left. A file without ids in which a namesake has the leaver's missions is the same as yesterday's. A plain word in a joiner's cell is the same as a new team's first member, who has no orders to miss until it has a rule. The manual gives the first two as limits, and the sync names each new mission.
