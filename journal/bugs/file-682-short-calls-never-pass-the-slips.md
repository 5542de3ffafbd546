# file-682: short calls on a slow link never get past the slips

**Found by** an independent reviewer of file-516's fix. Rank 3. It is open.

**How it showed.** A phone had read an order with 100 files. It then made 15 calls of 3 s, on a link of 4 KB/s that delayed each 4 KiB by 0.3 s more. The short orders behind that did not all come, as they did after an order with two files. In another run of 12 such calls, it signed for nothing.

**Likely cause.** Each call begins with 8 KiB of the same slips, ahead of the request for mail, and ends before they have arrived.

**Tried.** A link's first request had four slips, and each next one twice as many. The test still failed, so it was taken back.

**Test.** `test_short_calls_on_a_slow_link_get_past_the_slips` is expected to fail.
