# custody-1020: far past capacity, some live mail waits with the backlogs (open)

**Found by** the small muster of [the quickest custodian](../quickest-custodian.md#figures), on a host that took much of the cores. Live delivery had a p99 of 68 s in one such run, and of 4.1 s in another.

**Cause,** likely and not traced. That run had 1,320 dismissals. A phone that was caught up, and has over 32 bundles waiting when it reaches the next custodian, joins that one's line like any backlog.

**Open.** No fix has been tried.

At 1.5 times capacity, with 139 dismissals, the longest live delivery still took 8 s and the p99 0.39 s. That was not traced.
