# app-732: an open order hid a message that had failed

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** Her message to a replaced phone fails, and every screen says "Not delivered". An urgent order then comes in that conversation. Until she acknowledges it, neither the list nor another conversation tells of the failure.

**Cause.** `elsewhere` and `row` in `crates/app/src/view.rs` take only each conversation's most pressing call. So by reading, the same holds for "Not sent" and "Stop not confirmed".

**Fix.** Other screens show a conversation's failures beside its most pressing call. Within it, a failure that is out of sight has a button beside an order's.

**Test.** `test_open_order_hides_a_failed_message.py`.

**Review.** In a browser, both signs showed in the list and in another conversation after a kill, and in their own at a height of 300 px.
