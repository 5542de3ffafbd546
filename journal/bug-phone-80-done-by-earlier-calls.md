# phone-80: a budgeted sync says done by what a call of seconds ago had found

**Found by** a reviewer, as [phone-55](bug-phone-55-done-by-an-old-lap.md), whose fix covers only pauses of over a minute. The second case was found by reading. Both were then shown on the real programs.

**How it shows.**

- One small `sync` runs out of bytes. Then 60 recipients sign, and the application syncs until done. It has 20 of the receipts.
- Six suspended edges have mail, and three small calls try three of them. All are resumed, and the application syncs until done. Three bundles are still queued.

**Cause.** A lap over the edges spans several calls, and the call that gets to the last edge is done. What the earlier calls found counts as current.

**Open.** No fix was tried here; phone-55 says why a lap without news was dropped. By reading, the next lap brings the rest.

**Tests.** `test_a_budget_is_not_done_while_receipts_wait` and `test_a_budget_is_not_done_while_a_reopened_edge_has_mail`, expected to fail.
