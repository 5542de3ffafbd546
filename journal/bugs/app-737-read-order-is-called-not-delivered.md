# app-737: a mission's message that had been read was called "Not delivered in time"

**Found by** an independent tester of the clients, who tried [app-451](app-451-delivered-and-called-not-delivered.md). Rank 2.

**How it showed.** She writes to a mission while offline. The next connection sends it, and the lead reads it. The browser loses that connection's writes, and she is away for 170 or 240 hours. The app says "Not delivered in time" for good, also after a restart, and offers "Send again". A message by name ends as "Delivered". The command, restored in the same way, says `unknown` of the order.

**Cause.** By reading, `has_never_left` in `crates/device-core/src/outbox/set_aside.rs` takes the app's store for one that is never set back, and calls the copy `expired` without asking a custodian. The fix of app-451 relies on a late receipt, and none is matched to an order.

An order gets its position only once a relay has named the members, so the lost writes took that with them. The receipt is for that position, and the copy has another by then.

**Fix.** `has_never_left` no longer holds for a copy that was given its position after a restart. The custodians are asked, as for the command.

**Cost.** If they cannot vouch, such a message reads "May or may not have arrived" even if it never left. The phone cannot tell the two apart.

**Test.** `test_read_order_is_called_not_delivered.py`.

**Review.** Only the cost was tried: a message that never left read "May or may not have arrived" after a restart and ten days.
