# truth-25: past 1,000 on an edge, stopped orders end as `unknown`

**Found by** an independent tester of the fix for truth-2, which brought it. It takes no fault.

**How it shows.** 1,500 orders wait for a member who then leaves, on an edge that an explicit grant keeps open. The sender hears `not_member` of 1,000, and `unknown` of the rest. Nothing was handed over.

**Cause.** A sender now asks the custodians before it believes a recipient's skip, and each such question also blocks the bundle, as a cancellation does (`outbox/claims.rs`).
The receipt has emptied the queue, so the edge's limit of cancellations is 1,000. A refusal counts as "not vouched for".

**Fix.** The limit also counts the positions that the edge's highest receipt skips for any reason but an expiry, up to the most that an edge can queue.

**Dropped on paper.** Asking with no block where the custodians hold the receipt. After a return to the mission, a restored sender could bring the order to a restored phone.

**Tests.** `a_position_whose_notice_was_taken_leaves_room_for_its_fence`, and the scene `test_every_stopped_order_of_many_ends_as_not_member`.

**Cost.** A recipient that makes up skips lets its sender keep as many fences as a full queue would.
