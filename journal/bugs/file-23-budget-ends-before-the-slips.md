# file-23: a byte budget can end between a receipt and its slips

Open. It is what is left of [file-12](file-12-restore-loses-an-uncollected-file.md).

**How it shows.** A `sync` on a budget takes a bundle, and the rest of the budget does not pay for its files' slips. The phone is restored before later calls have left the other slips. Those files never come, and end as *expired* at their sender.

**Cause.** A receipt goes at once, and a hundred slips would pass any small budget. We let the first go unpaid, and seed 6310369 passed the allowance by 170 bytes.

**What would end it.** Keeping the edge's receipts back until the slips are kept. A call on a tiny budget hears no answer, so that would bring back file-13: senders would never hear *delivered*.

**Test.** `a_small_budget_leaves_all_slips_ahead_of_the_receipt`.
