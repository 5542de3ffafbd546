# permit-206: a member who came back heard *cancelled* of an order that stood

**Found by** an independent tester of clients' histories.

**How it showed.** The sender heard `not_member`, and the recipient `cancelled`.

**Cause.** The gate tells the two apart by a return to the order's mission, and a filled mission logged none.

**Fix.** A dropout's return is in the revocation of the change that brings her back.

**Tests.** `test_fleet_order_is_called_cancelled_though_nobody_cancelled.py`.

[One kind of membership](../filled-missions.md) has the options and the cost.
