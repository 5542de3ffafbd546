# phone-784: a call with room for two receipts sometimes brought one

**Found by** a scene that counts calls. It was a part of [phone-208](phone-208-tiny-budgets.md).

**How it showed.** On a budget of 2,000 bytes, an ended edge's 250 receipts took from 131 to 135 calls in four runs, and sometimes over 150. In a traced run, 11 of 132 calls hung up with over 450 bytes left.

**Cause.** An ended edge is asked of all three custodians, for 600 bytes a receipt. What that leaves can pay for a request to the nearest alone. That waits so as not to use up the others' turn, and it waited whenever none of their requests was out, even after they had had that turn.
So it went only if the mail's credit came back before the custodians' answer.

**Fix.** It waits only until that turn is had.

**Tests.** `what_an_edges_last_receipts_leave_of_a_budget_asks_for_more`, and `test_each_call_brings_as_many_of_an_edges_last_receipts_as_fit`, which failed only now and then.

**Review.** On real processes the 250 receipts took 86 calls in each of three runs, none of over 1,554 bytes. The scene is as strict as before. But its limit of 150 is above the usual count without the fix, so it is the Rust test that guards this.
