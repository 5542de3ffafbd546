# phone-48: with failover on, a damaged report was lost if its edge was held

**Found by** a reviewer of the fix for [phone-2](phone-2-unreadable-item.md), which caused it.

**How it showed.** A server's disk lost an unconfirmed report, and its sender was suspended. The server gave a notice, and the receipt for that freed all three copies. After `resume`, nobody got the report.

**Cause.** The device gave a lost bundle up once it was caught up, and held mail does not stand in the way of that.

**Fix.** If the verdict names the bundle's edge as held, the notice comes, but nothing is signed for on that edge. When the hold ends, the bundle comes as a new item, marked `late`, or reaches the standby.
Letting the inbox wait was dropped on paper: one quarantined sender would stop all others for days.

**Test.** `test_a_lost_report_outlasts_its_senders_suspension`.

**Cost.** The application hears of that bundle twice, and out of order. The sender's other bundles get no receipt until the hold ends.
