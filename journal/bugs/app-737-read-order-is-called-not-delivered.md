# app-737: a mission's message that had been read was called "Not delivered in time" (open)

**Found by** an independent tester of the clients, who tried [app-451](app-451-delivered-and-called-not-delivered.md). Rank 2.

**How it showed.** She writes to a mission while offline. The next connection sends it, and the lead reads it. The browser loses that connection's writes, and she is away for 170 or 240 hours. The app says "Not delivered in time" for good, also after a restart, and offers "Send again". A message by name ends as "Delivered". The command, restored in the same way, says `unknown` of the order.

**Cause.** By reading, `has_never_left` in `crates/device-core/src/outbox/set_aside.rs` takes the app's store for one that is never set back, and calls the copy `expired` without asking a custodian. The fix of app-451 relies on a late receipt, and none is matched to an order. Why not was not traced.

**Open.** No fix has been tried.

**Test.** Its scene in `test_read_order_is_called_not_delivered.py` is expected to fail.
