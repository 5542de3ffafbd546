# phone-42: a sync with a budget can idle until its timeout (open)

**Found by** an independent tester of the clients.

**How it shows.** With 60 KB for 20 recipients and a budget of 10,000 bytes, one `sync` submits some copies and then waits for its whole timeout. The next one goes on.

**Not traced, and no fix was tried.** By reading, `affordable` in `outbox/submit/ration.rs` can serve no lane without marking the budget as spent.

**Test.** The scene `test_a_sync_that_has_spent_its_budget_hangs_up` is expected to fail.
