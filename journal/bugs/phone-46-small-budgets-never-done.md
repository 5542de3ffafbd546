# phone-46: with many receipts owed, a small budget was never done

**Found by** a tester's lead, and shown on the real programs.

**How it showed.** A lead has sent an order to 150 members, most of whom are away. 160 calls of `sync` with 3,000 bytes all said *out of bytes*, with nothing to send or collect.

**Cause.** `sync` asks about every edge that is owed a receipt. Naming them all took more than the budget, and each call began anew.

**Fix.** The store keeps the edge at which a budget ended. The next call begins there, and goes round as far as it can pay. It is done once the calls together have asked about every edge.

**Test.** `test_small_budgets_get_done_though_many_receipts_are_owed`.

**Cost.** One small write for each request that leaves edges over. After a small budget's *done*, a receipt that came since an earlier call asked about its edge waits for the next calls. [phone-55](phone-55-done-by-an-old-lap.md) bounds how long ago that was.
