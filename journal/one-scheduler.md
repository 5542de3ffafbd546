# One scheduler for each link

**The problem.** What a byte budget paid for was decided by the order of calls in `Link::pump`, and by a rule of its own in each part.
Six parts each had an exception, "any budget pays for one", and three stored notes said who was owed a turn (`sends_first`, `asks_first`, and the waits of short, long and refused bundles).
Each had been added for one starvation, and each exception could stack on another. Once the simulator drew budgets, about one such seed in 1,000 failed:

- a link lingered for a cancellation's answer behind a chunk that had crossed the limit, and paid for repeats and a Hello;
- a rival link had credit beside the serving one, and both sent a chunk;
- a tiny budget went on the same request in every call.

The library's page had also been widened to a handshake for each of four relays.

## The design

`scheduler.rs` has the rules. A source asks whether a frame is admitted, with its cost and that of its answer, and says when it has had its turn.
One stored list of waits orders six sources. The first with work leads, has a small budget to itself, and alone may cross the limit.
Mail is a source like the others, but any credit can bring a whole chunk. So it gets none while another leads, and nobody crosses until its credit is taken back.
Urgent orders or files would be further sources, with their place in the enum as their priority. The stored list may grow at its end.

Only the greeting of the link that serves comes on top of a small budget. Other handshakes come out of the 1 KiB that is left for work.
If they leave too little, the other custodians go last in the next call. So the page has one handshake again.

| option | verdict |
| --- | --- |
| Patch each case: no rival's credit, no late Hello, no crossing beside a question | The first two were written, and a finished lap was kept for a call that waits for a checkpoint. The third turned up at once, and all leave the six exceptions to stack |
| Sources hand over built frames, and the scheduler keeps a queue | Dropped on paper. A request for receipts or a submission is sized by what is left, and building one changes the store |
| A strict rota, one source to a budget | Dropped on paper. The page promises that sending and collecting share a budget |
| A least budget of 32 KiB | It would be the shortest code, and break programs that follow 0.4.0's page |
| A fixed ceiling for the crossing frame | Dropped on paper. A network whose one greeting is long would never move a chunk |
| Others spend beside the leader of a small budget | Dropped on paper. Their answers are only estimates, and a crossing leaves no slack |

Each source keeps its own cursor (the lap of receipts, the refused edges, the silent questions), since only it can read that.

## Wrong first

- Retries that had to wait stayed among the submitter's candidates. They held up a newer long body, by their age or as half uploaded, and nothing was refused, so the call hung.
  1,088 seeds and all scenes passed. `budgets::every_bundle_gets_through_in_a_bounded_number_of_syncs` failed in both of its runs.
- A fair turn is not yet progress. One seed in 3,170 with a standby had a restored recipient that dropped the same parcels in every call, since it lacked a reminder and asked for that only after a verdict.
  Under a budget a gap is now rewound at once. The reminders may come behind the link's last pong, so that can take more than one call.
- I expected less code. The rules take as many lines in one place as they did in many, and the device's core grew by about 100.

## Cost

Under a budget, mail starts one round trip later, since no relay has credit before it serves. The request still rides in the first flight, so an empty mailbox costs none.
With less than 34 KiB left, sources go one after another until a bundle has moved, at a round trip or two each. Neither was timed.

## A turn that is spent on the wrong frame

A source gets a turn, but two sources have two kinds of frame each, of which one comes again on every link. On a budget of 1.5 KB that one took the turn each time: a round of receipts that a thief had signed falsely kept an ended edge's last receipts from being read (seed 930010659), and the request for a new checkpoint kept the questions from being asked (930019807).
In both, what ends now goes before what recurs. Two more seats in the line would do it too, but make every source wait longer. Each seed failed before its change and passes after it. Neither has a smaller test.

## How a budget is shared, as of 0.5.0

Sending, with its outcomes, and collecting share the budget, and take turns if it is too small for both. Any budget above 0 moves something, so `sync` may pass it by a handshake (3 KB at most), news of grants, and one chunk (16 KiB).
If relays that do not serve use a budget up, the next call begins with one that does. No call can count what was still on its way down a link that failed.
Short bundles and long ones take turns too. Edges that relays have refused are tried again with what is left, and first on every fifth connection if nothing is. That also holds without a budget, on a link too slow for the timeout.
If one budget cannot try all those edges, or fetch all the receipts that are owed, the next goes on from there, and the call that gets to the last is done. If a receipt comes or an edge opens meanwhile, or the calls pause for over a minute, all are asked about again.

## Receipts that nobody had allowed for

The scene of phone-105 failed in two of four full runs of CI, and never alone: 15,550 bytes on a budget of 2,000. The stored receipts that a frame brought were bounded, but three paths were not.
Every `Watch`, `Submit` and `Cancel` subscribed its sender to the edge's later receipts, and on a busy machine 100 of those reached the relay after the question. A bound was a range, read up to 200 ms later. And two ranges on one edge were joined, with all between them.

| option | verdict |
| --- | --- |
| The sender's own relay drops receipts past an allowance | Dropped on paper. It cannot tell those that a `Watched` vouches for from the others |
| The `Hello` says that the link has a budget | Dropped on paper. A budget can begin and end on a link that stays |
| Each frame says so, and brings one later receipt for its own position | Built (`accept/watchers.rs`). The stored ones are picked run by run when the frame comes |

**Left,** by reading: a repeat at a position that one branch's long run covers brings the other branches' receipts below that run's end, since the sender would be blind to them afterwards. A phone or relay on 0.4.0 lacks the flag.

## Files that cannot move

Five seeds never finished a `sync` (943001496, 943002502, 943016064 and 943021149 at `d5e52527`, 965000109 at `b9daf128`). All had files under a lapsed grant. *Done* needs every part to be done in one call, and only the parts for bundles remembered anything from call to call.

| seeds | what each call did | now |
| --- | --- | --- |
| 943001496, 943021149, 965000109 | Sent the same short pieces, which were refused. A repeat counted as a question and not as a turn, so files led for good, and in one seed bundles were never sent | Refused copies have a rota like refused edges. A link's first leader that has used up the budget goes to the back |
| 943002502 | Asked for six held files, and had too little left to wait for the verdict. No parcel came, so mail led for good | The same rule for leaders, and a finished round of fetches holds for a minute |
| 943016064 | Tried a refused edge in one call of five, which then had nothing left for the files' receipts. The refusal was forgotten at once, since the bundles' part was done | Nothing is forgotten until the whole `sync` is done |

Pausing all of an edge's copies at one refusal had been tried, and did not help: the lead stayed with the files. The rota is by copy, since a quota or a leaving refuses one file and not the next.
The directed test found one more: when the last other source ended without a frame, retries were not offered the link again, and the call idled until some timer.

At first any leader went to the back that was leading when the budget ended. A long piece that others had left only enough for its question then never moved: three of 2,608 seeds with budgets, on a lowered overdraft.

[phone-180](bugs/phone-180-small-budget-behind-a-gap.md) is of the same kind, since what a link has learnt of gaps ends with it.

Seed 1100047591 passed its allowance by 36 bytes: a greeting of 1.4 KB, a kilobyte of work, and then a file's chunk with its requests and receipts. Lowering the overdraft from 2,400 to 2,000 or 2,200 was tried and dropped: after a long greeting, a `sync` was then never done.

## The allowance is spent once

Budgets still passed their allowance by up to a few hundred bytes (seeds 1300070840 and 1300079444, once the loan was gone). One number, the overdraft, bounded two things: the work after a greeting, which must be about 1 KB for a call ever to be *done*, and what may precede a chunk, which must be under 2 KB.
And a rival was dialled whenever any of that kilobyte was left.

Now each part of the allowance has one use (`budget.rs`). Work in short frames always gets its kilobyte, since an unused chunk pays for it. A chunk begins only within 1,900 bytes past the budget. A rival is dialled only within the application's own budget, so the allowance's handshake pays for it.
A call that wants a rival and cannot pay ends after 8 s of quiet, and the next begins elsewhere. Until a link has greeted no chunk can come, so rivals are dialled beside a doubted relay.

| option | verdict |
| --- | --- |
| A hard ceiling that relays are told of | Dropped on paper. Relays on 0.4.0 lack it, and the device knows all that it would need: any credit can bring one chunk |
| No chunk after any long greeting | Dropped on paper. A phone whose every greeting is long would never get mail. So only the Welcome's news counts against the chunk, since the next call is spared that |
| Leave the retirement out of a tiny budget's Hello | Dropped. A relay that is cut off can hear of it in no other way |
| Take the credit back while a rival is dialled | Dropped on paper. If the rivals are dead, mail starves |

The test of a stuck call also found a busy loop: a first round of receipts that no budget had paid for left its timer in the past.

Two of 6,338 seeds with restored senders then showed relays sending what no credit covered, after the phone had spent its chunk on an upload: a parcel that had been read before the credit was recalled (1400045484), and reminders that a comparison had turned up (1400031653). On a budget, both now wait for credit.
