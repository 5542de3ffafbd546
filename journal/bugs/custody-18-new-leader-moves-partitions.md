# A new leader moved partitions for no reason

**Found by** an independent tester of custody.

**How it showed.** Partitions had been evened out by traffic. After a restart of the authority they moved back within 30 s, under the same traffic.

**Cause.** Rates live in the leader's memory. A new one took them for 0 until it had measured for three minutes, and balanced by that.

**Fix.** While a partition that has had bundles has no measured rate, evening out begins only for a relay that holds nothing.

**Test.** `a_new_leader_keeps_what_traffic_has_evened_out` in the planner, whose model of a new leader now forgets the rates too.

**Cost.** For three minutes after an election, an uneven zone stays so.
