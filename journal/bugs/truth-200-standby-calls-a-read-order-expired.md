# A standby called a read order expired

**Found by** an independent tester of the connectors.

**How it showed.** The primary delivered an order and died. After the deadline, the standby answered its ticket with 409 `expired`, which means that nobody has had it.

**Cause.** `queue_prepared` shared a new bundle's check of the deadline. But no store can tell that a ticket is new: another copy may have sent it.

**Fix.** Such a ticket is stored with every copy ended as *unknown* (`outbox/queue/tickets.rs`). It has an id, states and outcomes like any bundle, so the command, the gateway and the bindings need no word of their own.

**Tests.** `a_ticket_past_its_deadline_is_not_sent_and_is_unknown`, which takes the place of an assertion of the refusal, and the scene `test_standby_calls_a_read_order_expired`.

**Dropped on paper.** Queueing it like any bundle sends its header, which can bring a reader a notice that it has expired. Asking the custodians could give *expired* where that is true.
But the question needs a checkpoint, and the copy would stand in its line until then, ahead of the standby's live orders.

**Cost.** A ticket that nobody has sent is *unknown* too, once it is late.

**Review.** The command calls a late ticket `unknown` too, and its cancellation `maybe`.
