# truth-39: ordinary expiries used up an edge's cancellations

**Found by** an independent tester of the core. The fix for truth-2 had brought it.

**How it showed.** Short-lived bundles went to a recipient that synced now and then. After ten syncs the sender's first `cancel` was `over_limit`, and the order came. Many expired bundles ended as *unknown*.

**Cause.** A notice comes up to 4 s before the expiry. The sender asked about the receipt's skip at once, and so had the custodians fence a bundle that was about to expire. Each fence counts for a day.

**Fix.** A question about a bundle that expires within 6 s waits for that, and then needs no fence.

**Tests.** `a_notice_that_comes_just_before_the_expiry_costs_no_fence`, and the heavy scene `test_expiries_do_not_use_up_an_edges_cancellations`.

**Cost.** The word comes up to 6 s later, and so do those for the other bundles of that batch.
