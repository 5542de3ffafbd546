# A phone with more to send than its budget never synced again

**Found by** an independent tester of the clients.

**How it showed.** With 100 short reports queued and a budget of 20,000 bytes, every `sync` said *out of bytes*, and no byte crossed the link. A lead with 300 members passed a budget of 5,000 by 80,000.

**Cause.** The budget was a cut. Frames counted when they were queued, before the handshake, and a spent budget hung up at once. So nothing left, and what did leave was never answered and went again. Receipts and frames of many envelopes ignored it.

**Fix.** The budget now decides what is started, and the link stays until that is answered.

- Mail gets credit for half of what is left, since its receipts can cost as much again. Sending gets the same share.
- Only one frame may cross the limit, and only if nothing else has moved. If collecting took all, the next budget sends first.
- One long body is asked about at a time. Edges that were refused go last the next time. Both of those notes are stored, as each sync may be a new process.
- Under a budget, a relay starts with a random edge and sends a chunk with each envelope. Otherwise 300 envelopes could use up every budget.

**Tests.** `budgets::every_bundle_gets_through_in_a_bounded_number_of_syncs` draws budgets, disks, refused calls, restarts and second processes against real relays. Also `progress::an_edge_that_is_refused_does_not_take_every_budget`.

**Wrong first.** The first version never hung up while mail was left: with no credit to give, it still answered each pong with a new credit, which needed a ping. Syncs then ran to their timeouts. The testers' scripts showed it, though three of them passed all the same.

**Cost.** A sync with a budget submits one round trip later, and takes a few more round trips as the budget runs out.

**Found in review.** While the authority was out, each budget went on repeating what a relay without a fresh lease had stored. Under a budget those now wait for a relay that has one
(`progress::a_budget_is_not_spent_on_what_another_stale_relay_has_stored`). Questions about expired bundles ignored the budget too, and now keep to it.

**Cancellations** went whatever the budget said: 300 took 39 KB. They now go ahead of the outbox, in batches of half of what is left, and the link waits for each batch's answers (`test_cancellations_go_bit_by_bit`).

**Reminders.** A relay sent a restored phone all of them at once: 41 KB for 300 runs. The Hello now names a limit, which is the budget or 8 KiB if that is more, and the next Hello names the run to go on from.
The grant alone would not have done, as one edge can have more reminders than any budget (`test_a_restored_phones_reminders_come_bit_by_bit`). A relay of an earlier release ignores both.
