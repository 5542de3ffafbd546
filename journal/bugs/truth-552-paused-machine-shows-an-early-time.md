# truth-552: a paused machine's bundle showed too early a time, with no mark

**Found by** a reader of the clock's code. It stood in the known issues without a test.

**How it showed.** A virtual machine was paused for 30 s, and then queued a bundle. Its recipient was shown a `sent_at` that was 30 s early. Its validity was as much shorter, and it could be called *expired* while it was valid.

**Cause.** The next answer showed the pause, which only took the header's claim to a close time. On a link that had outlasted the pause, the bundle left before any answer.

**Fix.** What has not left by then gets unsure times, so it comes with `sent_after`. If it has expired by them before any relay had it, it is `in_doubt`. A pong after 3 s without a ping now has the relay's time, and a new position on an old link waits for a pong. If that time is ahead of the device's, it asks for a Welcome first.

**Not built.** To move the times on by the pause would lengthen the validity of what was queued before it. No clock says which came first.

**Test.** `what_a_paused_machine_has_queued_shows_only_its_earliest_time`.

**Cost.** Five bytes in an idle link's pongs. A bundle that waited through a pause loses up to a second of its validity, and is *unknown* if it expires at a relay.

**Review.** Read. A phone on 0.5.0 stayed connected to new relays for 40 s, and a new one worked with old relays. No pause was played.
