# custody-830: a restored sender's header hides an accepted order

**Found by** the reviewer of [custody-712](custody-712-takeover-destroys-a-held-order.md).

**How it showed.** A backup holds a queued order, and its original has that accepted. A member leaves, or the sender loses its lead, and the backup is restored. The custodians find the order and block nothing. Yet the member hears `not_member` or `cancelled`, and never gets it. On real programs that happened in 10 of 12 runs with a backup, and in none of 8 with a standby's tickets.

**Cause.** The backup still fills a position on its own branch with the order's header. A recipient goes by whichever it gets first. The header had waited, so it ranked by its queueing. The order ranked by its arrival if that was prompt, which is later. Otherwise they tied, and the runs' random ids decided.

**Fix.** An order that is closely timed ranks a millisecond before its queueing. A valid order's header alone ranks by its arrival. A descendant can bring that forward, but only to its own queueing, which is no earlier than the order's. Relays do this, so it needs nothing of a sender.

**Dropped on paper.** To have the sender leave the header out after *unknown*. A member would then get no notice of an order that was stopped while a relay was down, and senders on 0.5.0 would still lose orders.

**Cost.** An order that arrives promptly ranks up to a second earlier among branches, as any bundle that has waited does. A custodian on 0.5.0 ranks as before.

**Not covered,** by reading: an order that is not closely timed ranks by its arrival. So a closely timed bundle that was queued behind it, before that arrival, can still bring the header ahead.

**Test.** `test_restored_sender_hides_an_accepted_order.py`, which failed before.

**Review.** On real programs, 16 orders and messages from four copies came in turn, also after all relays were killed. A release from quarantine freed only the good order. Wrong clocks and custodians on 0.5.0 were not tried.

**Since 0.7.0.** What was left is ended by [stored grounds](../stored-grounds.md).
