# custody-53: a comparison goes through all of an edge's receipts in one turn (open)

**Found by** a reader of [bounded-work.md](../bounded-work.md). We then measured it.

**How it shows.** On real processes, one edge had 65,000 runs, which were collected, repaired twice and revoked. No turn took over 0.12 s, and no relay was killed.
A recipient may have 2,592,000 receipts, though. With so many on one edge, the comparison alone took 0.13 s against an empty peer, 0.54 s against one that was far behind, and 1.7 s against one that lacked an old receipt.
Those are single calls in an unoptimized build on a busy machine. The relay serves nobody meanwhile, and [can be killed](not-a-bug-expiring-mail-in-a-stalled-socket.md).

It takes a sender that starts a new run for each of millions of bundles, a recipient that signs for them, and custodians that differ. We did not build that on real processes.

**Not fixed, and no code was tried.** To slice the answer would not be enough, since the last summary lists every receipt in one frame. It needs digests of ranges, and so a new frame.

**Test.** `a_comparison_of_many_receipts_fits_one_slice_in_the_open_bug_custody_53` is expected to fail.
