# restore-234: a disk that fills while a snapshot is installed ends the follower

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 3.

**How it showed.** With writes of the new snapshot failing for lack of room, just after the look for it, the follower exited.

**Cause.** `install_snapshot` copies the file, and Raft stops at any error there.

**Open.** No fix was tried. The copy could be drafted before Raft is told, as a node's own snapshot is.

**Tests.** The scenes marked restore-234, which are expected to fail.
