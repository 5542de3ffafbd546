# permit-69: an order left out a phone that 0.3.0 had replaced on a suspended edge

The scene with an earlier release is now `upgrade::restrictions::a_phone_that_was_replaced_on_a_suspended_edge_misses_no_order`, on [a sample](../floor.md).

**Found by** an independent tester of the operator's tools.

**How it showed.** On 0.3.0, `hq:ana` was suspended and `ana` got a new phone. After the upgrade an order was accepted for the others alone, and she never got it.

**Cause.** The fix for permit-15 makes a dormant grant when a phone is replaced. Nothing made one for the edges that an earlier release had left so.

**Fix.** Each leader looks at every grant once, and now logs the dormant grants that are missing.

**Not chosen.** Making them in the entry that upgrades the state. That comes before the hearing, when a new grant's number may be a lost log's.

**Test.** `test_a_phone_that_0_3_0_replaced_on_a_suspended_edge_misses_no_order`.

**Cost.** One more kind of entry.
