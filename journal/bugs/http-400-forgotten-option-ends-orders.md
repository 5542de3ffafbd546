# http-400: a start without `--tickets` ended the example dispatcher's orders

**Found by** an independent reviewer of http-6's fix, which caused it. Rank 2.

**How it showed.** A gateway with a standby refused an order with `needs_ticket`. The example recorded that as final. Started again with the option, it sent only later orders.

**Cause.** Every 409 counted as the order's own fault.

**Fix.** That refusal ends the service, and is not recorded.

**Test.** `test_an_order_goes_once_a_forgotten_option_is_given`.

**Cost.** None.

**Review.** Five orders came once and in order after two starts without the option, one of them at the standby. The opposite slip still ends orders, [http-735](http-735-early-tickets-end-orders.md), and the change to tickets repeats them, [http-736](http-736-first-tickets-repeat-orders.md).
