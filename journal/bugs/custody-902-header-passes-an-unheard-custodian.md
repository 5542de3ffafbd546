# custody-902: an order's header goes out while only an unheard custodian has the accepted order

See the review in [stored grounds](../stored-grounds.md#review).

**Test.** `a_header_waits_for_the_only_custodian_that_may_have_its_order`.
