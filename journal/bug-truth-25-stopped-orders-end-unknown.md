# truth-25: past 1,000 on an edge, stopped orders end as `unknown` (open)

**Found by** an independent tester of the fix for truth-2, which brought it. It takes no fault.

**How it shows.** 1,500 orders wait for a member who then leaves, on an edge that an explicit grant keeps open. The sender hears `not_member` of 1,000, and `unknown` of the rest. Nothing was handed over.

**Cause.** A sender now asks the custodians before it believes a recipient's skip, and each such question also blocks the bundle, as a cancellation does (`outbox/claims.rs`).
The receipt has emptied the queue, so the edge's limit of cancellations is 1,000. A refusal counts as "not vouched for".

**Not fixed, and nothing has been tried yet.** A custodian that holds the receipt should need no block. The fix for truth-2 stays, since it ended a false *never had*, and this errs towards *unknown*.

**Test.** `test_every_stopped_order_of_many_ends_as_not_member` is expected to fail.
