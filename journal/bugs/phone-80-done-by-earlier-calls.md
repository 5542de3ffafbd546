# phone-80: a budgeted sync said done by what a call of seconds ago had found

What was left open is ended by [making doubt part of each answer](../doubt.md).

**Found by** a reviewer, as [phone-55](phone-55-done-by-an-old-lap.md), whose fix covers only pauses of over a minute. The second case was found by reading. Both were then shown on the real programs.

**How it showed.**

- One small `sync` ran out of bytes. Then 60 recipients signed, and the application synced until done. It had 20 of the receipts.
- Six suspended edges had mail, and three small calls tried three of them. All were resumed, and the application synced until done. Three bundles were still queued.

**Cause.** A lap over the edges spans several calls, and the call that got to the last edge was done. What the earlier calls had found counted as current.

**Fix.** No rule on the phone alone can be right, since anything can happen just before the last call. So that call has to look at all edges, in a few bytes.
A `Watch` with `is_survey` brings a digest of each edge's receipts and of whether it is closed, summed over the sender's edges. The store keeps it with the lap and with the refusals.
If a call gets another digest, the lap goes on, so that no edge starves, but only the next lap counts. A call that can ask about everything itself needs no survey.

**Tests.** `test_a_budget_is_not_done_while_receipts_wait` and `test_a_budget_is_not_done_while_a_reopened_edge_has_mail`.

**Cost.** One more request in such a call, and a short answer from each relay that it is passed on to. While receipts keep coming faster than laps end, a small budget hears *out of bytes*.

**Left.** The digest covers a sender's first 20,000 edges, and until [phone-208](phone-208-tiny-budgets.md) not a quota that an expiry frees. A relay of an earlier release gives none. In those cases only the minute's limit holds.
