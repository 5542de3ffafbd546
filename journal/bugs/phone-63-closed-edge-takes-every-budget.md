# phone-63: one bundle on a closed edge stopped a budgeted phone's mail to everyone else

**Found by** an independent tester of the clients.

**How it showed.** A text waited on a suspended edge, or its header did after its recipient had left. With a budget of 16,000 bytes, no chunk of a report for anyone else left in 150 syncs.
Six such edges did the same with no budget, on a link of 6 KB/s. With twelve, a small budget was never done.

**Cause.** A long body needs a question first. While that was out, the closed edge's bundle went, and counted as what this budget had moved, so the chunk could not cross the limit.
Refused edges were only sorted last, which orders nothing that becomes ready later, and they were remembered only under a budget.
By reading, a new text before each sync won the same race, and a closed edge that took each budget kept `sync` from asking for receipts.

**Fix.** This was the fourth fault in the rationing ([phone-5](phone-5-small-budgets.md), 46, 47), so the order of a single link no longer decides. `outbox/submit/turns.rs` knows three kinds of work: short, long and retries.

- The store counts on how many links in a row the first in line of each kind was passed over. One that was goes before all else on the next link, and retries on the fifth.
- A retry otherwise waits for the other edges, their questions included, and under a budget for receipts. Without a budget it may also take a fifth of the bytes. It is one bundle, and never counts as progress.
- Calls in a row are done once they have tried every closed edge between them.

**Tests.** `test_phone_turns.py`. `budgets::every_bundle_gets_through_in_a_bounded_number_of_syncs` now closes edges, lets mail on them expire, and opens them again. On the old code its seed 5 was not done after 74 syncs.

**Rejected.** A plain rota of edges: twelve closed ones would take twelve budgets in thirteen, and many long bodies would all be half uploaded at once.

**Cost.** An edge that has opened again takes one more round trip, and on a phone that uses up every budget, five syncs for each closed edge ahead of it. A few small writes a link while an edge is closed.
