# phone-52: a lost bundle behind unconfirmed mail used up every budget

**Found by** a reviewer of the fix for [phone-39](phone-39-unconfirmed-mail-takes-every-budget.md).

**How it showed.** With failover on, a damaged report lay behind 100 unconfirmed ones. 150 syncs of 50,000 bytes never brought it.

**Cause.** While an item was lost, a request for mail named nothing as stored, so each link began with the same duplicates.

**Fix.** It names what comes before the sender's first lost bundle, and the usual positions for other senders.

**Test.** `test_budgets_fetch_a_lost_report_behind_unconfirmed_ones`.

**Cost.** What follows the lost bundle on its edge is still sent again on that link.
