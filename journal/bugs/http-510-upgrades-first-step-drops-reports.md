# http-510: the upgrade's first step makes a consumer drop reports

**Found by** an independent tester of the clients.

**How it showed.** Step 1 of the upgrade has consumers drop repeats by `event_id`, but the gateway is updated only in step 5, and 0.5.0 gives no such field. Against it, the example dispatcher stored the first of three reports, and confirmed all. Their sender heard *delivered*.

**Cause.** The order of the manual's steps. The example also takes a missing `event_id` for one and the same key.

**Fix.** The manual has consumers switch after the gateway's update. The example confirms nothing from a gateway that gives no `event_id`, and says why.

**Test.** `test_a_prepared_consumer_loses_no_report`.

**Review.** Only read.
