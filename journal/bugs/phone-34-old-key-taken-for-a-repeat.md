# phone-34: after 30 days, an order under a reused key was dropped and called delivered

What was left is ended by [the floor](../floor.md) and [tickets](../tickets.md): no sender that is served makes an id from a key.

**Found by** a reading of the code. An independent tester of the clients showed it on the real programs, as phone-43.

**How it showed.** With failover on, a sender used a key again that it had forgotten, with the same text. A recipient that had been offline dropped the order as a standby's repeat, and signed for it.

**Cause.** Both ends forget after 30 days, but the recipient only in a sweep, which comes after the mail that it has just collected.

**Fix.** The recipient stores until when an order can be a repeat, and compares that with the time at which the new one was queued.

**Test.** `receiving::an_order_under_a_key_that_its_sender_has_forgotten_is_no_repeat`.

**What is left.** Ids that an earlier release has stored go only by the sweep.
