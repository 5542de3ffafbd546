# truth-710: a former lead's order is called *cancelled*

**Found by** an independent tester of clients' histories, in a load with no faults.

**How it showed.** The lead of a mission with `--members all` queues an order, and gets `--no-lead` before the order has left. It hears `not_member`. Each member gets a notice with the reason `cancelled`, though nobody has cancelled. In the load, the other members had received that same order, and one whose new phone had not joined yet was told that it was cancelled.

**Cause.** The former lead's grants stop naming the mission, so it has the custodians block the order. `Permit::cancellation` in `crates/gate/src/check.rs` tells such a block from a wished one only by a leaving or a return, as since [permit-206](permit-206-cancelled-though-nobody-did.md). A demotion is neither.

**Fix.** The sender says that its request is for a leaving, and the block keeps that. For a sender on 0.5.0, and for a header that has no block, the notice also says `not_member` while the grant has the mission under `not_led`.

**Dropped on paper.** `not_led` alone: it is gone once the sender leads again. Calling every block that is no cancellation a leaving: a sender also blocks what a receipt has skipped for another reason.

**Cost.** Three bytes in each such block.

**Test.** `test_former_leads_order_is_called_cancelled.py`, which failed before. It also has the sender lead again before the notice is collected.

**Review.** On real programs, a former lead's queued order came as `not_member`, also after it led again. One that was half sent still comes as `cancelled`: [truth-831](truth-831-half-sent-order-is-called-cancelled.md).
