# `cancel` blocked nothing

**Found by** an independent tester, in the record of a cluster under load. The case at the edge's limit was a stated exception.

**How it showed.** `cancel` said `maybe`, or stayed `pending` with every node well, and the bundle was delivered afterwards. It took a lost answer and then a leaving or a suspension,
or 1,001 cancellations on one edge.

**Cause.** The device asked only about copies that it knew to be accepted. It waited for a queued one's header to be accepted, which a closed edge never does, and took an *unknown* one
for gone. At the limit, the relay's refusal looked like *maybe*.

**Fix.** A request goes at once, by the bundle's id, for any copy that a relay could still hand over: queued, without a position, unknown, or sent by a device that follows no receipts.
Relays could already answer that question, for orders. Refusals have answers of their own, `barred` and `over_limit`. A phone on 0.3.0 gets no answer at the limit, and so says `pending`.
A revoked sender used to say `maybe` too, though an operator can release its mail.

The same change lets an order that was queued offline be *cancelled*. Custodians look for the id at any position, so the device had no reason to distrust their word.

**Met on the way.** A copy can now end while a link holds its whole envelope ready, and its body is erased with the last copy. So the stored envelope shrinks at that moment, and links look again.
A finished bundle whose state changed once more would have been filed for forgetting twice.

**Tests.** `a_cancellation_reaches_the_custodians_whatever_the_copys_state…` and its neighbours in the device, and `at_the_edges_limit_no_answer_passes_for_a_fence` in the relay.

**Cost.** `Cancelled` has two more values, which a program that matches all of them must add.

**A reviewer then found** that a queued bundle can leave as a bare header before `over_limit` comes back, and so never arrives. Its sender wanted it stopped, so we changed only the page.
