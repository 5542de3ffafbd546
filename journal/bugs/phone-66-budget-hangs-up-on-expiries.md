# phone-66: on a small budget, the outcomes of expired bundles came slowly or never

**Found by** an independent tester of the clients.

**How it showed.** With 72 expired copies, a receipt owed on another edge and a budget of 1,500 bytes, `sync` was done after 183 calls, or not after 300.

**Cause.** A link whose budget was spent waited for every kind of answer but those about expired bundles. Each call paid for the questions and hung up.

**Fix.** It waits for their first answers too, and puts no further question once the budget is spent.

**Test.** `test_outcomes_of_expired_bundles_come_on_a_budget`.

**Cost.** Such a call takes a second or two longer while custodians cannot answer.
