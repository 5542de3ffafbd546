# Bundles that were read end as *unknown*

**Found by** an independent tester.

**How it showed.** A hundred lasting orders waited, with a brief position after each. The recipient read all the orders, and the sender heard *unknown* of some.

**Cause.** A receipt lists 64 ranges of skips. Beyond that it folds the oldest into one range of *unknown*, with what lay between them.

**Fix.** A sender starts a new run once 31 bundles of a run expire before their predecessor, or are for another mission. Each run's receipt then has room for its own skips.
Traffic with one validity and one mission is as before.

**Tests.** `bundles_that_were_read_between_many_expired_ones_end_as_delivered`, and the scene of that name.

**Cost.** Mixed traffic has a run, and a receipt at the relays, for each 62 bundles at worst. Those that still await their ping when a run ends are sealed again.

**What is left.** A run can still get over 64 skips that its sender could not foresee: from cancellations of every other bundle, or from a recipient that misses bundles on over 64 separate absences
while the sender keeps one link and takes no receipt. The word for what was read between the oldest is then *unknown*, which is weak but true. That is truth-52.
