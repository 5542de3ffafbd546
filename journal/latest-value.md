# The latest value wins, and expired bundles stay on the phone

## The problem

A phone that reports its position each minute and is offline for a day has 1,440 bundles for one recipient. Nothing passes on an edge, so an SOS waited for all of them: 249 s at 20 kbit/s in a trial of 0.6.0, though each had expired and went as a header alone. The recipient got 1,440 notices.

These are two problems. An application may know that only the last value matters. And one that does not say so should still not pay for what has expired.

## Replacing

A bundle with a key takes no position while no link serves, so that the next can replace it and leave no gap. The hard part is the word. *Superseded* must be true with backups, in both directions.

**This store may be the backup,** and its original may have sent the bundle.

| option | why not |
| --- | --- |
| Trust the process that queued both | Each `postern send` is a process, and a machine can be rolled back with its memory |
| Ask about each bundle, as for *expired* | Custodians answer only of what is expired or fenced. That is 1,440 questions, and for valid bundles as many fences |
| Ask about the oldest bundle by its id | A hub's log names only its latest handovers, so every answer about a desk would be *unknown* |
| Leave a mark before each waiting value goes | Two more round trips and a note in two zones for every position of a phone that connects only now and then |
| **Ask whether the edge's next number was ever used** | Chosen. Any other copy that has sent something has used it, and custodians know all numbers. One question decides the line |

The successor waits for that answer, or the question would meet its own position. While the authority is out nobody answers, so the word is *unknown* at once, and later mail goes.

**A backup of this store may hold the bundle.** The marks for bundles that are given up already cover that. A replaced bundle gets one while it is valid, and a waiting value asks for its own. Those marks go behind the outbox, since 256 of them ahead of an SOS would take longer than the SOS.

## Expiring

A header already stands for all its ancestors once its horizon has passed, and relays drop expired headers for that reason. So the sender now submits only the last of such a stretch. No format changes, and phones on 0.6.0 count it the same way. The stretch first moves into one run, since a header names only its own run and that one's parent, and the count would be *at least*.

**That does not help behind a bundle that is still valid,** since the horizon covers all ancestors. Three ways were weighed, and none is built:

| option | cost |
| --- | --- |
| Lower the horizon | A custodian that lacks the valid ancestor would let the recipient skip it. That is a loss |
| Keep the numbers, and let a header stand for its own run alone | Exact, but a recipient on 0.6.0 would call the stretch *lost*, and a sender cannot tell its recipient's release |
| Drop the positions, and carry the count in one header | The count is lost if relays drop that header in turn, and the bundles behind it get other numbers than a backup gives them |

The second is the right one once cards say what a recipient reads.

## Wrong guesses

- That only *superseded* needs a mark. In the simulator's first few hundred seeds with these faults, a backup twice sent a value that its original had given up as *unknown*, behind later mail.
- That a new value may always replace a waiting one. Values that come faster than a round trip would then replace each other for ever while each waits for its mark's answer. One that is being asked about on a live link now stays.

A backup that is restored before the marks are kept can still send a replaced value. It comes marked `late`, and the promises list that case.

## Review

Someone who had not written this read it, and narrowed the checkers.

- The proof could be false ([truth-1400](bugs/truth-1400-own-position-hides-a-sent-value.md)), and an undated value had the wrong mark ([truth-1260](bugs/truth-1260-undated-replaced-value-is-only-maybe-late.md)).
- Replaced values used up the marks of cancellations. Relays now count the two apart. Those on 0.6.0 do not.
- The checker excused a gap, and the simulator an *unknown*, for any value that had a successor before it was accepted, even one that had left the phone. After any restore, such a value had no place in the order at all. Now a value counts as replaced only in a copy of the sender that has never sent it, and only that copy's mail may pass it. Its *unknown* needs a fault at the servers.
- The simulator counted every gap in a sender's numbers as passed over. Now the header's horizon must have passed.

## Figures

`bench/urgent/run --scenes expired latest mixed --kbit-s 20 --round-trip-ms 200 --runs 2`, on a development build and a very busy machine. The time runs from the SOS's `send`, as the phone begins to connect, to its recipient's application. The target is 2 s.

| 1,440 positions that | s |
| --- | --- |
| have expired | 2.7, 3.0 |
| replace each other, and are valid for a day | 6.5, 5.9 |
| have expired behind a valid message, which is the old path | 287, 279 |

In the second row the SOS probably waited for its proof while 256 marks went ahead of it. Questions that nothing waits for are now held back for that time. That change has no figure: the one later run timed out in its set-up, on a host that had lost half its CPU.
