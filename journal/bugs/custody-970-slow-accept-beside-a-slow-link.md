# custody-970: an accept beside a slow link took over a second

**Found by** the simulator's scene `busy-slow-middle-link`, in seed 56: 1,104 ms, for a bound of 1,000.

**Cause.** A forwarder needed two late pongs, or 0.72 s, to leave a slow custodian. Its senders then submitted all that had gathered at once, and that burst was paced between the zones for 0.3 s more.

**Fix.** One ping that is 0.2 s late is enough. See [the quickest custodian](../quickest-custodian.md#forwarded-mail).

**Test.** `a_slow_link_under_that_load_costs_others_under_a_second` has all 96 seeds again.
