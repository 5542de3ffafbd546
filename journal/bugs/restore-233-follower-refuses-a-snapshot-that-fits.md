# restore-233: a nearly full follower refuses a snapshot that fits

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 2.

**How it showed.** A node that had been away came back with 6 MiB free. It never caught up, so the authority could take no further failure. On 0.5.0 it does catch up.

**Cause.** The fix of restore-208 asked for as much room as a node wants before it makes a snapshot of its own, which includes a second reserve of 8 MiB. A node can do without its own snapshot, but not without the leader's.

**Fix.** It takes the leader's snapshot if the copy fits with 1 MiB to spare.

**Cost.** Less margin against restore-234.

**Tests.** The scene marked restore-233.
