# file-516: slips fill a slow uplink without end

Open. An independent tester of the clients found it.

**How it showed.** A phone on a link of 2 KB/s had put files off, and followed. After orders that listed 400 photos, it filled its uplink for as long as it was watched, and its urgent bundles stayed `queued` for over a minute. With 100 photos each took over 30 s. With the kernel shaping the uplink to 16 kbit/s, 100 photos kept them queued past 45 s. With 30 photos a following phone settled, but each `sync` sent all slips again, as it did with 100 at 8 KB/s.

**Cause.** `SlipClerk::leave` writes all slips at once, ahead of any later bundle, and all again after 2 to 30 s. It then forgets the earlier requests, so their answers count for nothing. Where the slips take longer than that pause, they are never known to be kept.

**Test.** `test_files_that_are_put_off_hold_up_no_urgent_bundle`.
