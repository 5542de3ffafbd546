# custody-64: with no fault, bundles that expired unread ended as *unknown*

**Found by** an independent tester of the core.

**How it showed.** Brief and lasting bundles took turns on one edge, and the recipient came after the brief ones had expired. Of 3,000, the sender heard *expired* of 1,024 and *unknown* of the rest.

**Cause.** A relay keeps the numbers that it has handed over as at most 1,024 ranges, and joins the oldest. The numbers between them then counted as perhaps handed over.

**Fix.** When it joins two ranges, it notes the numbers between them in a bitmap, which reaches as far back as an edge's queue can be long. A revocation's report still has its own limit on stretches.

**Tests.** `numbers_stay_exact_beyond_the_ranges_that_are_kept`, and a scene in `test_repair.py`.

**Cost.** About half a byte for each such number, and under 1 MB for an edge, until the relay restarts.
