# custody-220: one `Watch` held a relay until its timer killed it

**Found by** an independent tester of the core, with a client of its own.

**How it showed.** A phone sent 5,000 tiny bundles, each as the first of a run. Then one Watch that named that edge 25,000 times killed a relay, and three killed all custodians.

**Cause.** For a sender on a byte budget, a relay chooses the receipts while it takes the frame, and looked at all of the edge's for each mention. A device pays for its work only afterwards, which bounds a flood but not one frame. A forwarded Watch was even taken from a sender in debt, as cheap.

**Fix.** One frame may spend one slice on choosing, and none if its sender is in debt. Past that, the receipts go uncut through the feed, as they do without a budget, and that is paced.

We first meant to drop repeated grants from the frame. But a Submit of repeats does the same work for each envelope, and so does a Cancel, and one edge alone can have millions of receipts. The slice covers all three. We also weighed cutting the remaining lists at their start, so that the sender asks again. Only a Watch has an answer for that.

**Tests.** `a_frame_that_names_an_edge_again_and_again_is_no_more_work_than_a_turn_may_take` took 10 million steps at once without the fix, and allows 100,000. The tester's scene passes with its control.

**Cost.** A sender whose one frame needs over 32,768 looks can get more receipts than its budget allowed for.

**Review.** The same frame still bought work through slips: custody-231.
