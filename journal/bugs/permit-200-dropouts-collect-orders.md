# permit-200: a device that dropped out of a filled mission collected its orders

**Found by** independent testers of clients' histories and of the operator's tools.

**How it showed.** After *committed*, a cut relay handed an order over, and a download ran on for 14 MiB. With a lead whose phone had been replaced, it took no fault at all.

**Cause.** Dropping out made no leaving. Only the grant's next edition stopped the order.

**Fix.** The change's own revocation names whoever drops out.

**Tests.** `test_leaver_collects_a_fleet_order_after_the_commit.py`, `test_leaver_collects_the_fleet_order_of_a_replaced_lead.py`, `test_narrowed_mission_still_hands_its_orders_over.py`, `model::filled`, and the sample of version 5.

[One kind of membership](../filled-missions.md) has the options and the cost.
