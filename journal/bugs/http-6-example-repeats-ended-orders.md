# http-6: the example dispatcher sent ended orders anew

**Found by** an independent tester of the gateway under load.

**How it showed.** After 30 days, an expired order went out as a new bundle. With tickets, a standby's refusal of one old order ended the service at each start.

**Cause.** It sent every order again at each start unless it was `delivered`, and caught no refusal.

**Fix.** A keyed order is never sent again once its answer is recorded, and a ticket only until its order has ended in any way. A refusal is recorded, and stops no other order.

**Test.** `test_example_dispatcher_repeats_ended_orders.py`.

**Cost.** A service that is killed between an answer and its record, and then stays down for 30 days, still repeats that one order: keys last no longer.

**Review.** A start without `--tickets` ended orders for good: http-400.
