# custody-1020: far past capacity, some live mail waits with the backlogs (open)

**Found by** the small muster of [the quickest custodian](../quickest-custodian.md#figures), on a host that took much of the cores. Live delivery had a p99 of 68 s in one such run, and of 4.1 s in another.

**Cause,** likely and not traced. That run had 1,320 dismissals. A phone that was caught up, and has over 32 bundles waiting when it reaches the next custodian, joins that one's line like any backlog.

**Open.** No fix has been tried.
