# truth-831: a half-sent order is called *cancelled*

**Found by** an independent tester of clients' histories, once, in a load. The reviewer of [truth-710](truth-710-former-leads-order-is-called-cancelled.md) scripted it.

**How it showed.** An order has its position and is not accepted yet when its edge stops taking orders for the mission. The sender rightly hears `unknown`. The member hears `cancelled` in place of `not_member`, if the sender has lost its lead and regained it, or if his relay is cut off from the authority and has yet to hear of the leaving. The order does not come in either case, so only the reason is wrong.

**Cause.** The sender submits the header alone, and has nothing blocked. So no block says why. The relay guesses from its grant and its list of leavings, and in these two cases neither shows anything.

**At first.** Three fixes were dropped on paper, and none was built.

- To call every header without a block a leaving. A cancelled header's copy reaches the other custodians ahead of its block, so a true cancellation could be called `not_member`.
- To have the header bring a block. That would destroy an order that another copy of the sender has had accepted at that position.
- To store the motive with the header and in its copies. That should work, and changes the record and the peers' protocol.

**Tests.** The last two scenes of `test_half_sent_order_after_a_leaving.py`.

**Since 0.7.0.** What was left is ended by [stored grounds](../stored-grounds.md).
