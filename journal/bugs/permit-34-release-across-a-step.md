# A release across a step in time freed a thief's mail

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** trying what nobody had tried, on real processes.

**How it showed.** The network's time was an hour behind. A phone was lost, its thief sent a bundle, and it was revoked. The time was then corrected, and a release by the true time of the loss delivered that bundle.

**Cause.** Relays had stamped it by the time that was behind, and the release compared that stamp with a true time.

**Fix.** `confirm-time` records a step forward from a time that was known. A release for a time before such a step goes back by its length. A step after an outage is not counted, since nothing was stamped meanwhile.

**Test.** The regression scene.

**Cost.** Nobody knows when a lag began, so good mail from within that length of the loss stays in quarantine. A restore from a backup that is older than the step forgets it.
