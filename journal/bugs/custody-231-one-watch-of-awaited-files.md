# custody-231: one `Watch` held a relay again, through the files that a phone awaits

**Found by** an independent reviewer of [custody-220](custody-220-one-watch-kills-a-relay.md)'s fix. Rank 2. No release had it.

**How it showed.** A phone sent 1,100 tiny files to an honest one that puts files off, and then one Watch that named the edge 25,000 times to each custodian. Another sender's order took 4.3 s, and 0.1 s in the control. No relay was killed.

**Cause.** That fix bounded a frame's work on receipts. Slips were added at the same time, and each mention of an edge went through up to 1,024 of them.

**Fix.** A frame goes through an edge's slips once. To share the receipts' slice would have left a sender with many edges without word of its awaited files, since slips have no paced feed to fall back on.

**Test.** `a_frame_that_names_an_edge_again_and_again_goes_through_its_slips_once` took 1,024,000 steps at once without the fix, and allows 100,000. The scene on real processes was not kept, since only a stopwatch tells it from its control.

**What is left.** A frame that names many different edges still looks at up to 1,024 stored slips on each. That was not tried.

**Review.** Only read. Direct and forwarded frames both begin with no edge searched.
