# custody-211: repair fetched a shared body again, and could miss a receipt

**Found by** an independent reader of the journal and of loosened tests.

**How it showed.** A wiped relay fetched one body of 1 MiB up to four times, where once from each of two peers is enough. On an edge with over 8,192 receipts, a merge could end with neither a bundle nor its receipt.

**Cause.** A summary names the bodies that have come, and the peer leaves out those in answers that it is still sending. A body in an answer that had left the peer, but not yet arrived, was in neither list.
Receipts are compared in parts, over several turns, and the bundles were listed with the last part. A receipt that came behind the comparison freed its bundle unlisted.

**Fix.** A summary lists the merges whose ends the asker has yet to see, and the peer remembers what those carried. Bundles are listed with the first part. One that is gone by its turn is answered with its receipt, as always.

**Wrong guess.** The test that was expected to fail did so for another reason: 192 partitions cost 1.3 KB each in grants and summaries, which alone passed its bound of 2.2 bodies. With 12 to 190 partitions that all had the body, it never came a third time.
It takes partitions without the body among them, whose quick answers start new merges early.

**Tests.** `merges_that_run_at_once_bring_it_once_from_each_peer` now counts only the chunks, and allows exactly two bodies. It failed with three and four. `a_receipt_that_comes_between_the_parts_of_a_comparison_is_not_missed` failed too.

**Cost.** Up to 192 numbers in each summary of a relay that is being filled.

**Review.** Read it. The test had lost its bound on all that a merge moves, and would have passed with no chunk counted. It has both again.
