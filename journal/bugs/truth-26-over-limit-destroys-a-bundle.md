# truth-26: `cancel` says `over_limit`, and the bundle is destroyed all the same

**Found by** an independent tester of the fix for truth-3, which brought that answer.

**How it shows.** An edge has had 1,100 bundles cancelled. The sender queues one more offline, and cancels it. The answer says that nothing is blocked. The recipient gets a `cancelled` notice, and the bundle never comes.

**Cause.** While a cancellation is open, the outbox submits the header alone (`outbox/submit.rs`), before the custodians have answered. Their refusal cannot bring the body back.

**Fix.** The limit no longer shrinks when a recipient takes its notices (truth-25), so each header that is stored makes room for its own fence. And the outbox records that a header has left alone.
A refusal for the limit then counts as no answer: the request stays `pending`, and is made again.

**Dropped on paper.** Holding the position until the custodians have answered. That takes all three, so one relay's outage would stop the edge.

**Tests.** `a_copy_whose_header_has_left_alone_is_never_called_over_the_limit`, and the scene `test_a_bundle_whose_cancellation_is_over_the_limit_comes`.

**Cost.** On an edge that stays over its limit, such a request is `pending` until the bundle expires.
