# file-516: slips fill a slow uplink without end

An independent tester of the clients found it.

**How it showed.** A phone on a link of 2 KB/s had put files off, and followed. After orders that listed 400 photos, it filled its uplink for as long as it was watched, and its urgent bundles stayed `queued` for over a minute. With 100 photos each took over 30 s. With the kernel shaping the uplink to 16 kbit/s, 100 photos kept them queued past 45 s. With 30 photos a following phone settled, but each `sync` sent all slips again, as it did with 100 at 8 KB/s.

**Cause.** `SlipClerk::leave` writes all slips at once, ahead of any later bundle, and all again after 2 to 30 s. It then forgets the earlier requests, so their answers count for nothing. Where the slips take longer than that pause, they are never known to be kept.

**Fix.** Slips have a window of their own: 8 KiB, which doubles while the link takes it without delay. A bundle's receipt waits for its slips, as it does on a byte budget, and a flush waits for both. A slip is repeated only once its own request has arrived and had its pause, behind all that have never left, and an answer to any of its requests counts. A `sync` stays for the answers, for up to a second after the slips have arrived.

**Not chosen.** In the link's own window, an upload would keep slips back, and with them receipts.

**Cost.** A ping for each batch. On a fast link, the receipt of a bundle with dozens of files leaves a few round trips later.

**Test.** `test_files_that_are_put_off_hold_up_no_urgent_bundle`, and `slips_leave_a_few_at_a_time_and_each_answer_counts`.

**Review.** On the real programs, 200 files' receipts arrived with one `sync`, with `recv`, with a follower that closed at once, with relays on 0.5.0, with two zones down, and on budgets with a restart between calls, also when failover was switched on midway. So did those of 100 files on a budget, through a relay whose peers were on 0.5.0. A standby took over amid 1,500 files at about 25 a second, and lost none. Found file-681 and file-682.
