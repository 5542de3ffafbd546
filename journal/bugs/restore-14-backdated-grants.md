# A restore backdated the grants of 0.1.0

**Found by** an independent tester of reboots and upgrades.

**How it showed.** A grant of 0.1.0 that relays gave back was dated as of the backup. `revoke --issued-by --since` said *committed*, missed it, and the phone collected.

**Cause.** Such a grant has no date, and was meant to get the present. It got the time of the log's last checkpoint, which in a restored log is the backup's.

**Fix.** The leader dates it before it logs it.

**Test.** `a_grant_of_0_1_0_that_relays_give_back_is_not_dated_before_it_was_made`, with the released program.
