# Bundles that were read end as *unknown* (open)

**Found by** an independent tester.

**How it showed.** A hundred lasting orders waited, with a brief position after each. The recipient read all the orders, and the sender heard *unknown* of some.

**Cause.** A receipt lists 64 ranges of skips. Beyond that it folds the oldest into one range of *unknown*, with what lay between them.

**Not fixed.** We wrote no code. On paper, a sender starts a new run once about 32 bundles of a run expire before their predecessor, so that each run's receipt has room for its own skips.
That changes ordinary traffic, and we had no time left to try it under load. The word that is told is weak, but not false.
