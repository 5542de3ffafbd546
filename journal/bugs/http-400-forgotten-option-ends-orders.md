# http-400: a start without `--tickets` ended the example dispatcher's orders

**Found by** an independent reviewer of http-6's fix, which caused it. Rank 2.

**How it showed.** A gateway with a standby refused an order with `needs_ticket`. The example recorded that as final. Started again with the option, it sent only later orders.

**Cause.** Every 409 counted as the order's own fault.

**Fix.** That refusal ends the service, and is not recorded.

**Test.** `test_an_order_goes_once_a_forgotten_option_is_given`.

**Cost.** None.
