# http-736: the example dispatcher sent orders twice once it was given `--tickets`

**Found by** an independent tester of the clients, who tried [http-400](http-400-forgotten-option-ends-orders.md). Rank 2.

**How it showed.** An order had gone under its key, and waited for an offline phone. Failover was turned on, and the example started with `--tickets`, as it asks. The phone got that order twice, as two bundles.

**Cause.** With tickets, `dispatch` repeats each order that has not ended, and `send` makes a ticket for one that has none.

**Fix.** Only an order that has a ticket is repeated. Any other is tried under its key first, as in [http-735](http-735-early-tickets-end-orders.md). A gateway answers a key that it knows even with failover on, so that also covers an order whose answer was never recorded.

**Test.** Its scenes in `test_example_dispatcher_and_a_new_standby.py`.
