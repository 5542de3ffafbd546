# truth-81: a report misses bundles whose numbers a restored sender has used again

What was left open is ended by [making doubt part of each answer](../doubt.md).

**Found by** reading, as what was left of [truth-6](truth-6-report-misses-a-branch.md), and then shown on the real programs.

**How it shows.** A phone reads 1,800 bundles, which their sender sent in twelve batches. Four hours later the sender is restored from before them all, and the phone reads 150 more.
The report on its revocation counts 1,800 as read or possibly read, not 1,950.

**Cause,** by reading. Relays drop old receipts but for an edge's last eight. The new branch's receipt then stands for numbers that the old branch had used too, and each counts once.

**It does not show every time.** The scene failed in 2 of its first 6 runs. Why the others counted all is not traced; the relays may not have dropped the receipts yet.
Scenes with only two batches never showed it, since those receipts are among the last eight.

**Fix.** The receipts that stay show the reuse. A device signs for ancestors first, and its serials rise. So if a run's parent has no receipt any more, and a lower number has only receipts that were signed later,
those are for another branch, and the run's own ancestor is a further bundle. It counts as *unknown*, since the receipt that told its fate is gone (`evidence/reuse.rs`). Relays keep such later receipts until the edge ends.
This needs nothing new on the disk and no agreement, and a relay that was refilled from its peers says the same.

**Not chosen.** A count of dropped receipts would be lost with a disk, and count twice what a peer had sent again. To count all ancestors of each run without a parent would call a server's whole history *unknown* after one small restore.

**Tests.** `test_a_report_counts_numbers_that_were_used_again_after_their_receipts_had_gone`, and a scripted test of the same name in the relay's `receipts.rs`, which fails every time without the fix.

**Cost.** 8 bytes of memory for each receipt. A receipt that was signed again for a duplicate, below a run that expired unread, can add *unknown* bundles that never were. That is by reading.

**Still open.** Beyond 2,048 runs that share numbers, an edge's receipts go all the same. Otherwise its two ends could fill a relay.
