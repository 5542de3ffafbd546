# phone-40: one cancelled order stopped a phone that syncs on a budget

**Found by** an independent tester of the clients.

**How it showed.** A lead cancelled an order to 120 members, and synced with a budget of 10,000 bytes. After 100 syncs nothing was sent, collected or cancelled.

**Cause.** Each link asked all the questions, whatever the budget, and ended before their answers came.

**Fix.** That of the cancellations in [phone-5](phone-5-small-budgets.md). It now takes 8 syncs.

**Test.** The scene `test_a_cancelled_order_does_not_stop_a_budgeted_phone`.
