# http-735: a start with `--tickets` before failover was on ended the example dispatcher's orders

**Found by** an independent tester of the clients, who tried [http-400](http-400-forgotten-option-ends-orders.md). Rank 2.

**How it showed.** The example ran with `--tickets` against a gateway whose failover was still off. It recorded its order as refused. With failover on, it sent only later orders.

**Cause.** `POST /v1/tickets` answers a plain 409 `refused` then, which `recordRefusal` takes for the order's own fault. The fix of http-400 covers only the opposite slip.

**Fix.** This was the second slip with that option, so the option is gone. The example sends under its key, and gets a ticket when the gateway answers `needs_ticket`.

**Cost.** With failover on, one more request for each new order.

**Test.** Its scene in `test_example_dispatcher_and_a_new_standby.py`.
