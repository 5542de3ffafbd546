# truth-41: a backup gave a cancelled order to someone who joined later

**Found by** an independent tester of the clients.

**How it showed.** An order was queued offline, and the folder copied. The original cancelled it for all. Someone joined the mission, the copy took over, and she got the order.

**Cause.** Custodians block a bundle for each recipient. That the order takes no joiners was only in the original's store.

**Fix.** That of truth-8: cancelling an order counts as giving it up, which the sender's own custodians tell a backup. Its copies for joiners then end as `in_doubt`.

**Tests.** `a_backup_gives_a_joiner_no_order_that_its_original_has_cancelled_but_every_other`, and the scene `test_a_cancelled_order_does_not_reach_a_joiner_from_a_standby`.

**Cost.** The backup's earlier orders that had no recipients fixed reach no joiner either, and its application is told so. That was truth-51. Its fix, and that of truth-53, has ended this cost.
