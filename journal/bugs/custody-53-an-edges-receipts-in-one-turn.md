# custody-53: a comparison goes through all of an edge's receipts in one turn

**Found by** a reader of [bounded-work.md](../bounded-work.md). We then measured it.

**How it shows.** On real processes, one edge had 65,000 runs, which were collected, repaired twice and revoked. No turn took over 0.12 s, and no relay was killed.
A recipient may have 2,592,000 receipts, though. With so many on one edge, the comparison alone took 0.13 s against an empty peer, 0.54 s against one that was far behind, and 1.7 s against one that lacked an old receipt.
Those are single calls in an unoptimized build on a busy machine. The relay serves nobody meanwhile, and [can be killed](not-a-bug-expiring-mail-in-a-stalled-socket.md).

It takes a sender that starts a new run for each of millions of bundles, a recipient that signs for them, and custodians that differ. We did not build that on real processes.

**Fixed.** A summary that must list more than 8,192 of an edge's receipts lists all of them, in parts of that size and over as many turns and frames as that takes. The peer sorts each part into a map as it comes, and compares 8,192 at a time.
It answers *unsure* where checking a digest would take it through more than 16,384.

We had thought that this needs digests of ranges. They would save bytes, 16 for each receipt, but need a tree that keeps sums, and they never agree while the asker has more than the peer.
To ask for one page in each round was dropped on paper: only the last answer's coverage counts, and the peer may have become whole after the first pages.

**Tests.** `a_comparison_of_many_receipts_goes_in_parts_that_each_fit_one_slice`, and one in `merges.rs` that mends an old receipt among 17,000.
