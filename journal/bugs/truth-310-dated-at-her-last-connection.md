# truth-310: a message is dated at its sender's last connection (open)

**Found by** an independent tester of the clients. Rank 1.

**How it shows.** She writes in the app while offline, and it is locked or asleep before it connects. Recipients see the time of her last connection as the message's, with no mark, in the app and in `recv`. Her own phone shows the true time. The error is as long as she had been offline: 17 s and 2 minutes were seen, and by the code it can be days.

**Cause.** Each start of the app counts as a reboot, so the header has the earliest possible time. `inbox/order.rs` gives that bound out as `sent_at`, though the header marks it as unsure.

**Test.** `test_message_is_dated_at_her_last_connection.py` is expected to fail.
