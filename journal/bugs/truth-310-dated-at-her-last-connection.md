# truth-310: a message is dated at its sender's last connection

**Found by** an independent tester of the clients. Rank 1.

**How it showed.** She writes in the app while offline, and it is locked or asleep before it connects. Recipients see the time of her last connection as the message's, with no mark, in the app and in `recv`. Her own phone shows the true time. The error is as long as she had been offline: 17 s and 2 minutes were seen, and by the code it can be days.

**Cause.** Each start of the app counts as a reboot, so the header has the earliest possible time. `inbox/order.rs` gives that bound out as `sent_at`, though the header marks it as unsure.

**Fix.** A header that is marked as unsure gives no `sent_at`. Its bound is `sent_after` instead, which the bindings leave out, since a new field would break Swift's patterns. The app says "Written some time after" that bound, and labels the time below as the arrival. It works with senders on 0.5.0, which set the same mark.

**Not built.** To drop `sent_at` alone would have made the app show the arrival as the time, so that an old "the bridge is open" looks new. Her wall clock would be exact on most phones, but the signed time also decides what counts as newer than a revocation, and a second time in the payload would turn plain texts into JSON.

**Left.** Entries that came before the update keep their time. By the code, a bundle that a paused virtual machine has queued is also dated early, and has no such mark.

**Tests.** `test_message_is_dated_at_her_last_connection.py`, and `the_earliest_time_that_a_bundle_can_have_is_not_given_out_as_its_time`.

**Review.** A store of the app from before the fix, in 0.5.0's formats, opened whole in Chromium, with its orders, files, waiting messages and draft. Its undated message came with `sent_after`.
