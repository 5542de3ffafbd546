# truth-710: a former lead's order is called *cancelled* (open)

**Found by** an independent tester of clients' histories, in a load with no faults.

**How it showed.** The lead of a mission with `--members all` queues an order, and gets `--no-lead` before the order has left. It hears `not_member`. Each member gets a notice with the reason `cancelled`, though nobody has cancelled. In the load, the other members had received that same order, and one whose new phone had not joined yet was told that it was cancelled.

**Cause.** The former lead's grants stop naming the mission, so it has the custodians block the order. `Permit::cancellation` in `crates/gate/src/check.rs` tells such a block from a wished one only by a leaving or a return, as since [permit-206](permit-206-cancelled-though-nobody-did.md). A demotion is neither.

**Open.** No fix has been tried.

**Test.** `test_former_leads_order_is_called_cancelled.py` is expected to fail. In a mission with named members, or after `--talk none`, the order comes.
