# One state for each copy, and one asker

## The problem

The outbox had grown from 1,031 lines to 6,522. A copy's state was one of 13 words, and whether it had a row in any of about 20 tables. `Outbox` had 20 fields and was implemented in
25 files. Three loops asked custodians, each with its own retries and its own share of a budget, and a lesson that one had learnt was missing in the others: only the one for marks
tried another custodian (truth-127), and it asked in the order of ids, with every answer deciding a whole line again (phone-140).

## The design

| choice | what else was weighed, on paper |
| --- | --- |
| One record with a *stage* and a *state* | One enum for both. But a copy can end at any stage, since its header or its receipt may take days longer, so the variants multiply |
| `copies::change` compares the record before and after, and derives events, lines, questions and counts | A method for each transition. That is what there was, and each had to remember every table |
| Two stored counts say whether anything is queued | Following edges on which only headers wait, which was a file of its own |
| A question is a topic and a copy, put into words each time that it is asked | Storing the frame. Grants and positions move under it |
| Only what follows from a record is stored. Expired copies and ended edges are found by a look | Storing all. One answer can decide 100,000 copies of a lost phone, which would each be written twice for nothing |
| Cancelling and vouching are two topics | One question for both, as the review proposed. A cancellation that gets no answer would then keep an expired copy from being *unknown* |
| Each question has its own timer, and the least asked goes first | Rounds. One unanswerable question then holds up a new cancellation for up to 8 s |
| Receipts keep a watcher of their own | A topic of the asker. They are about edges, come in lists with cuts, and are pushed unasked, so little would be shared |
| Earlier formats are converted as the store opens | Optional tails on the old records, which turn any decoding error into a default |

A silent cancellation tries another custodian after two silences, and then ever more rarely. No custodian can answer it while another is down, so a fixed rule would have moved a dispatch
server every few seconds for hours.

A budget's lap over the receipts is one cursor in a ring. An ended edge's last receipts go ahead of it: the simulator had found a restored sender whose lap used up every budget.

## Results

The outbox has 5,150 lines, of which the submitter is 970 and was hardly touched. The layouts are 375 more, and the conversion 220. The aim of 4,000 lines is missed. What went was
bookkeeping, and the notes of [attempts](standby-tickets.md). What is left is mostly rules that each have a test, and tickets.

The device's tests passed with one change to their stage, which now answers marks, and one to the asker: a copy that is *unknown* rests a minute at once. Converting a store of release 0.4.0
with 100,000 finished bundles in one transaction took 3.7 s of CPU and 14 s in all, in one run of the dev profile, at a load average of 140.

## A wrong guess

Counting on the simulator's first 300 seeds would have been too little. They showed one failure, and 4,000 showed that it also lost accepted bundles.
