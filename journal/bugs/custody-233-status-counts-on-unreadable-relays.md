# custody-233: `status` counted on relays that could not read

**Found by** an independent reviewer of [custody-200](custody-200-read-error-is-no-damage.md)'s fix, whose author had noted half of it. Rank 2.

**How it showed.** Two custodians could not read a phone's mail, and `status` said "It can take 1 more failure". With the third stopped nothing came, and it said "Messages are delivered".

**Cause.** `disk_unreadable` was only a line among the problems. The summary did not know of it.

**Fix.** If no custodian that releases can also read, delivery is *unknown*. If only one can, no further failure is promised. To call such a relay closed would have claimed an outage over three bad files that hold different mail.

**Test.** `test_status_does_not_count_on_a_relay_that_cannot_read`, seen to fail without the fix.

**What is left.** A restarted relay says nothing of such a file until a phone or the scrub reads it.

**Review.** Only read. With no sound reader delivery is *unknown*, and with one no failure is spare.
