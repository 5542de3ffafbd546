# phone-782: a lost block within the inbox stopped all confirming

**Found** in the attempt at [phone-207](phone-207-both-copies-of-a-record.md), of which it is a part.

**How it showed.** A block of the inbox was lost with its spare. Its items came as `damaged` notices, but `confirm` of any of them failed with `damaged`. So they and all later mail came again at each start, and were never erased.

**Cause.** To delete a range, the store read each block in it.

**Fix.** A deleted range is empty, whatever it held. So a deletion that reaches a lost block from below puts an empty one in its place, as far as the deletion goes, and erases the long values that have rows there. The rest stays lost.
A short block no longer takes in the next one if that is lost, which would have failed the commit.

**Test.** `a_block_within_the_inbox_that_is_lost_with_its_spare_costs_only_its_items`, for each such block, in steps and at once. It has no failover, and did not run on real processes.

**Left.** The inbox's first and last blocks have other tables' records too, and are phone-207.

**Review.** On real processes, 26 of 201 orders came as notices, each in its place, and all were confirmed in steps of 17. None went in silence. That is now `test_the_inbox_is_confirmed_past_a_lost_block`, which fails without the fix. With failover on, the device still fails: [phone-850](phone-850-lost-block-fails-a-gateway.md).
