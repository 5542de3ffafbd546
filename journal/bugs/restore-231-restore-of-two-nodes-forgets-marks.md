# restore-231: a restore of only two nodes can forget a held-up revocation

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 2.

**How it showed.** Two nodes had the mark, and were restored. The third had been off since the power cut, and its log was newer than the backup. The nodes went on from that, and the phone collected. It also collected when only the unrestored node had the mark, and a newer backup won.

**Cause.** `settle_history` merges marks only when a backup begins a history, and only from nodes that hold a backup.

**Open.** No fix was tried. The second case needs a node with a log to report its marks. The first needs a way to put marks into a log that goes on, before its leader's first lease. Restoring all three nodes avoids both, and the manual now says so.

**Tests.** The scenes marked restore-231, which are expected to fail.
