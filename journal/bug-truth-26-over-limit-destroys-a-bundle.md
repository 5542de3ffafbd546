# truth-26: `cancel` says `over_limit`, and the bundle is destroyed all the same (open)

**Found by** an independent tester of the fix for truth-3, which brought that answer.

**How it shows.** An edge has had 1,100 bundles cancelled. The sender queues one more offline, and cancels it. The answer says that nothing is blocked. The recipient gets a `cancelled` notice, and the bundle never comes.

**Cause.** While a cancellation is open, the outbox submits the header alone (`outbox/submit.rs`), before the custodians have answered. Their refusal cannot bring the body back.

**Not fixed, and nothing has been tried yet.** The fix for truth-3 stays: before it, the answer was `maybe` and the bundle was delivered, while here the sender gets what it had asked for.

**Test.** `test_a_bundle_whose_cancellation_is_over_the_limit_comes` is expected to fail.
