# phone-68: with a custodian dead and cancellations pending, a small budget was never done

**Found by** a lead of an independent tester of the clients, and shown on the real programs.

**How it showed.** One of three relays was stopped, and ten bundles were cancelled. 25 calls of `sync` with the smallest budget were all *out of bytes*. One with no budget was done in a second.

**Cause.** `sync` stops waiting for cancellations after two rounds without an answer. The budget ended before that, and each link counted anew.

**Fix.** The store keeps which copies were asked about in vain. The others go first, and a spent budget is done once calls in a row have asked about all. Any answer clears the list. The cancellations stay pending, and each call asks again.

**Wrong first.** That the link hung up just before a late answer. Waiting longer only made each call run to its timeout, since no answer came.

**Test.** `test_small_budgets_get_done_though_cancellations_have_no_answer`.

**Cost.** A small write for each batch that has no answer.
