# custody-234: mail in a file that stays unreadable is not fetched again (open)

**Found by** an independent reviewer of [custody-200](custody-200-read-error-is-no-damage.md)'s fix, of which it is the price. Rank 2.

**How it shows.** No block of one run can be read on two relays, whose disks read all else. After two minutes beside a sound third, that one is stopped, and 0 of 100 bundles come. `status` says `disk_unreadable` throughout. If the operator removes the files, as the manual says, all 100 come.

**Cause.** A long file with no readable block never counts as damaged, and a relay fetches only what it has written off.

**Why it is open.** No fix was built. To believe such a file after some time is one line, but brings custody-200 back wherever shared storage loses a part of each relay's files for that long, and that loss is worse. The relay has to leave unreadable records out of its summaries, and let a peer's copy replace each. That would also end the minute's wait at a bad block.

**Test.** `test_the_mail_is_fetched_from_the_relay_that_can_read_it`, which is expected to fail.
