# custody-233: `status` counted on relays that could not read

**Found by** an independent reviewer of [custody-200](custody-200-read-error-is-no-damage.md)'s fix, whose author had noted half of it. Rank 2.

**How it showed.** Two custodians could not read a phone's mail, and `status` said "It can take 1 more failure". With the third stopped nothing came, and it said "Messages are delivered".

**Cause.** `disk_unreadable` was only a line among the problems. The summary did not know of it.

**Fix.** If no custodian that releases can also read, delivery is *unknown*. If only one can, no further failure is promised. To call such a relay closed would have claimed an outage over three bad files that hold different mail.

**Test.** `test_status_does_not_count_on_a_relay_that_cannot_read`, seen to fail without the fix.

**After a restart.** A relay opens only its indexes, and the scrub reads 1 MiB/s, so it said nothing of such a file for up to hours. It now reads the first 4 KiB of each file with live records as it starts, one at a time in the background. A note on the disk was not chosen: that disk is the one in doubt, and a note knows nothing of files that went bad while the relay was down. A fault in only some blocks is still found by a read or the scrub, as under a running relay. The test is `a_restarted_relay_tells_of_a_file_that_it_cannot_read_before_anyone_asks_for_its_mail`.

**Review.** Only read. With no sound reader delivery is *unknown*, and with one no failure is spare.
