# truth-67: a cancelled order that a standby repeated got two notices

**Found by** an independent tester of the clients, in random histories.

**How it showed.** The primary cancelled a keyed order. The standby sent something else, and then repeated the order. The recipient got two `cancelled` notices for one id.

**Cause.** The recipient looked for an earlier notice only until a branch had passed the time of all that it had had, since a line holds its bundles in the order of queueing. A standby's line does not.

**Fix.** Once an edge has branched, the recipient looks each id up, under its own expiry.

**Test.** The scene `test_a_cancelled_order_that_a_standby_repeats_is_counted_once`.

**Wrong guess.** That the true time from [truth-68](truth-68-standbys-repeat-is-a-new-order.md) would be enough. The standby's first bundle has ended the doubt by then.

**Cost.** Four more look-ups for each bundle on an edge that has branched.
