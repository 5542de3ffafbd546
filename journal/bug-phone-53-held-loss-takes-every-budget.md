# phone-53: after a hold, lost reports use up every budget (open)

**Found by** an independent tester of the fix for phone-48, which has caused it.

**How it shows.** With failover on, the disk loses several unconfirmed reports while their sender is suspended. After the resumption, 200 syncs of 50 KB bring neither the rest nor her new mail. One sync without a budget does.

**Cause.** No receipt goes out while any bundle of the edge is lost, so each link begins with those that have come again already.

**No fix has been tried.** Receipts before the first lost position could go out.

**Test.** `test_budgets_fetch_lost_reports_after_a_hold` is expected to fail.
