# truth-203: a report counted a standby's repeat as another bundle

**Found by** an independent tester.

**How it showed.** One order was read, and repeated by a standby. The report said "collected 1, never handed 1", or listed the id twice.

**Cause.** Reports went by positions, and a repeat has one of its own.

**Fix.** `report/repeats.rs` groups the named positions by id, keeps the fate that shows the most exposure, and takes the others out of their counts. No count falls below the bundles that are named for it.

**What is left.** Custodians read ids only of what was handed over, or waits under a clearance. A bundle of which no copy can have left may count twice as *never handed*, and one beyond the list's 1,000 twice as collected. To read every waiting bundle's id would cost a disk read each, and a collected one's is gone. See [truth-771](truth-771-report-counts-a-waiting-repeat.md) and [truth-772](truth-772-repeat-beyond-the-list.md).

**Tests.** `test_a_report_counts_a_repeated_order_once`, and `a_read_order_counts_once_whatever_became_of_its_repeat`.

**Review.** The simulator's check went from places to ids after two seeds had failed. Both were traced on `6e58be6c`, and both reports are right. In 3712392 a rolled-back sender gave two of five bundles a second place, and in 3724643 one of three had two. Each report names every id that was handed over. On real processes, a restored sender without failover repeated two of four bundles. The report counted four, whether none, the first copies or all were collected, or a thief read them without signing.
