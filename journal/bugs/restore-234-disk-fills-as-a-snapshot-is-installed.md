# restore-234: a disk that fills while a snapshot is installed ends the follower

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 3.

**How it showed.** With writes of the new snapshot failing for lack of room, just after the look for it, the follower exited.

**Cause.** `install_snapshot` copies the file, and Raft stops at any error there.

**Fix.** The copy is drafted before Raft is told, and the installation only renames it. If the draft fails, the leader tries again.

**Tests.** The scene marked restore-234.

**Review.** A second reader only read the change, and found nothing.
