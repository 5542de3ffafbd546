# custody-207: a report left out a read bundle of a restored sender

**Found by** the simulator (seed 2900043590). An independent tester showed it on the real programs.

**How it showed.** A relay handed a bundle to a thief, and died before it had logged that. The bundle expired, and a later header stood for it. Its sender was restored. The report neither named nor counted it.

**Cause.** Such bundles were found as holes below one mark for the whole edge, which another branch had moved. The authority made the same mistake: it dropped every hole below the highest receipt, on whichever branch that was.

**Fix.** `evidence/folded.rs` traces each expired header's own ancestors, and names their runs. The authority weighs them as it does expired headers that are still there.
A header names only its run and that run's parent. Where older runs are missing on an edge with branches, the counts say *at least*. So they do if the list of holes is cut.

**Not taken.** The tester's patch counted from the highest receipt, under no run. Two branches with the same folded numbers would have counted once.

**Tests.** `test_a_report_names_or_counts_a_read_bundle_though_its_sender_was_restored`, `a_header_stands_for_its_ancestors_though_another_branch_has_their_numbers`, and `a_receipt_says_nothing_of_what_a_header_stands_for_on_another_branch`.

**Cost.** A map of the edge's runs while it is counted. An authority on 0.5.0 can count a folded bundle twice that a newer relay has handed over.

**Review.** Read, and its scene played again. Nothing else was tried.
