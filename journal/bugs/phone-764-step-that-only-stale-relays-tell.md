# phone-764: in an outage, new mail expired at once after a correction of the time

**Found by** the author of the fix of [phone-760](phone-760-rebooted-phone-in-an-outage.md), by reading, and shown in a test of the device. Rank 2.

**How it showed.** The network's time was set forward by two hours while a phone was offline. The phone queued a bundle for an hour, and connected while the authority was out. The bundle ended as *expired*.

**Cause.** A running phone takes no time from a stale relay, but it took that relay's Welcome as bearing its count out. So the bundle left with the old count's expiry.

**Fix.** A stale relay bears nothing out if its lease signs a step, and its time is beyond what the count allows. The mail waits for a fresh relay, and then gets its whole validity.

**Not built.** To take that relay's time would let a revoked one date mail past a revocation.

**Tests.** `a_step_that_only_stale_relays_tell_of_shortens_no_validity`, and the scene `test_a_missed_correction_ends_no_mail_in_an_outage`.

**Cost.** That phone gets nothing accepted in that outage: [phone-761](phone-761-count-ahead-in-an-outage.md). A blackout's step does not count, since the phone's clock has run through it.

**Review.** The scene is the reviewer's. On the programs from before the fix, the bundle was accepted and its recipient heard *expired*. With the fix it waited, and came.
