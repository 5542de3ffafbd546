# truth-43: `cancel` stayed `pending` while a written-off custodian had no successor

**Found by** an independent tester, as a lead.

**How it showed.** One of three relays was killed and written off. `cancel` answered `pending` after 15 s, though the other two blocked the bundle.

**Cause.** An inquiry waited for every custodian in the layout, and a written-off one stays in it until it has a successor.

**Fix.** With its list of clearances, the authority names the written-off custodians whose last lease it has waited out. The other two are then asked anew, and speak for it as they do on an ended edge.
A clearance of the lost relay that covers the bundle makes the answer *maybe*.

**Tests.** The scene `test_a_cancellation_is_answered_while_a_written_off_custodian_has_no_successor`, and `two_custodians_answer_for_one_that_is_written_off_once_it_has_no_lease`.

**A wrong guess.** That the write-off's placement has taken effect proves nothing, since a silent relay holds up no epoch. It may be cut off, and still have a lease.

**Cost.** One field on the feed. With two custodians written off, or an authority of 0.3.0, the answer is still `pending`.
