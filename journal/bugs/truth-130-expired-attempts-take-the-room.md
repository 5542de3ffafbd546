# truth-130: first attempts that had expired pushed a valid one out

The notes, and this test of them, went with [tickets](../standby-tickets.md).

**Found by** an independent tester of the core.

**How it showed.** A server with failover had sent 4,100 keyed bundles that had expired. It cancelled an order, and sent 4,100 more. A standby's repeat of the order reached a joiner.
Before the fix for [truth-72](truth-72-first-attempts-past-the-limit.md) it needed no later bundles.

**Cause.** Notes counted towards the limit until the routine pruning, every ten minutes.

**Fix.** When a note must go, an expired one goes first. Expiry is judged by the time in the device's newest note, so it also works while a relay reads its notes back. See `custody/attempts.rs`.

**Tests.** `attempts_that_have_expired_push_no_other_out`, and the heavy scene `test_expired_attempts_leave_room`.
The first form of the Rust test passed without the fix, since it took so long that the pruning came.

**Cost.** One more entry of 32 bytes in a relay's memory for each note. A note still lasts a minute longer than its bundle.
