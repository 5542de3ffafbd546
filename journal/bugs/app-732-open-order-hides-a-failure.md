# app-732: an open order hid a message that had failed (open)

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** Her message to a replaced phone fails, and every screen says "Not delivered". An urgent order then comes in that conversation. Until she acknowledges it, neither the list nor another conversation tells of the failure.

**Cause.** `elsewhere` and `row` in `crates/app/src/view.rs` take only each conversation's most pressing call. So by reading, the same holds for "Not sent" and "Stop not confirmed".

**Open.** No fix has been tried.

**Test.** `test_open_order_hides_a_failed_message.py` is expected to fail.
