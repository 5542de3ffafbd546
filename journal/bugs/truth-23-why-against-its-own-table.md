# `why` spoke against its own table

**Found by** an independent tester of the operator's tools.

**How it showed.** With the custodians frozen for a moment, it said that no bundle waits. For a phone too old to read its mail, it said that nothing holds the bundle back. The table above showed `?` or the reason.

**Cause.** Obstacles came only from the authority's own state. The command took silence for a count of 0.

**Fix.** Fewer than two answers are an obstacle, and so is any reason that a custodian gives and nothing else explains.

**Test.** `why_finds_an_obstacle_in_custodians_that_block_the_mail_or_do_not_answer`.

**Cost.** None.
