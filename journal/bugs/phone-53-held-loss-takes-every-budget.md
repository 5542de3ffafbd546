# phone-53: after a hold, lost reports use up every budget

**Found by** an independent tester of the fix for phone-48, which has caused it.

**How it shows.** With failover on, the disk loses several unconfirmed reports while their sender is suspended. After the resumption, 200 syncs of 50 KB bring neither the rest nor her new mail. One sync without a budget does.

**Cause.** No receipt goes out while any bundle of the edge is lost, so each link begins with those that have come again already.

**Fix.** The handling of lost items had broken under every review, so it was rebuilt on four rules: the device signs for nothing that it cannot give out, a bundle that was shown keeps its number,
damage costs only what is damaged, and every link brings something new. One record for each lost bundle, kept until the bundle is confirmed, decides all four (`inbox/lost.rs`).
Held receipts are never thrown away: they wait in the store while a lost bundle comes before them, and so a request for mail can still name them.

The same reading showed two more. A saved chunk that was lost during the second fetch made the device give the bundle up. And on a full disk the device paused until the application confirmed, which waited for the lost bundle.

**Tests.** `test_budgets_fetch_lost_reports_after_a_hold`. `budgets::with_failover_every_report_is_handled_once_whatever_the_disk_loses` draws damage, suspensions, restored senders, budgets and crashes, and checks the rules. The other two are in `lost::`.

**Cost.** With failover on, each label holds its bundle's header.
