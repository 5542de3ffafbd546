# phone-42: a sync with a budget could idle until its timeout

**Found by** an independent tester of the clients.

**How it showed.** With 60 KB for 20 recipients and a budget of 10,000 bytes, one `sync` submitted some copies and then waited for its whole timeout. The next one went on.

**Cause.** A copy of a long bundle is first submitted as a question about its body, which did not count as the outbox's turn. Once the body was up, such questions were stored, and used up the budget.
The link then waited for the outbox to have its turn, with nothing left to pay for it. The first guess, that `affordable` fails to mark the budget as spent, was wrong.

**Fix.** A stored copy counts as a turn, and a link waits for a turn only while the budget has something left.

**Test.** `test_a_sync_that_has_spent_its_budget_hangs_up`.
