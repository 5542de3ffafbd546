# truth-81: a report misses bundles whose numbers a restored sender has used again

**Found by** reading, as what was left of [truth-6](bug-truth-6-report-misses-a-branch.md), and then shown on the real programs.

**How it shows.** A phone reads 1,800 bundles, which their sender sent in twelve batches. Four hours later the sender is restored from before them all, and the phone reads 150 more.
The report on its revocation counts 1,800 as read or possibly read, not 1,950.

**Cause,** by reading. Relays drop old receipts but for an edge's last eight. The new branch's receipt then stands for numbers that the old branch had used too, and each counts once.

**It does not show every time.** The scene failed in 2 of its first 6 runs. Why the others counted all is not traced; the relays may not have dropped the receipts yet.
Scenes with only two batches never showed it, since those receipts are among the last eight.

**Open.** No fix was tried. A count of the dropped receipts would close it, but custodians would have to agree on it.

**Test.** `test_a_report_counts_numbers_that_were_used_again_after_their_receipts_had_gone`, expected to fail.
