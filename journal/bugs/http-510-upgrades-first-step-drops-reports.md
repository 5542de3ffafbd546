# http-510: the upgrade's first step makes a consumer drop reports

Open. An independent tester of the clients found it.

**How it showed.** Step 1 of the upgrade has consumers drop repeats by `event_id`, but the gateway is updated only in step 5, and 0.5.0 gives no such field. Against it, the example dispatcher stored the first of three reports, and confirmed all. Their sender heard *delivered*.

**Cause.** The order of the manual's steps. The example also takes a missing `event_id` for one and the same key.

**Test.** `test_a_prepared_consumer_loses_no_report`.
