# restore-231: a restore of only two nodes can forget a held-up revocation

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 2.

**How it showed.** Two nodes had the mark, and were restored. The third had been off since the power cut, and its log was newer than the backup. The nodes went on from that, and the phone collected. It also collected when only the unrestored node had the mark, and a newer backup won.

**Cause.** `settle_history` merges marks only when a backup begins a history, and only from nodes that hold a backup.

**Fix.** A node keeps the marks of any data that it sets aside. A node that rejoins first trades marks with both others, and whoever leads logs them before the first lease: see [the design](../marks-that-travel.md). The manual has its promise back.

**Cost.** One more call to each node when a node rejoins.

**Tests.** The scenes marked restore-231.

**Review.** A second reader wiped the leader under a mark, and had it rejoin with its own disk full, and with both others' full. The mark held.
