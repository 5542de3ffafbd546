# custody-31: a relay whose disk was stuck was never replaced

**Found by** a reviewer, by reading.

**How it showed.** `status` said `disk_stuck`, but the relay kept its partitions. Their new mail had two copies until an operator stopped it, and the planner could even give it more.

**Cause.** The planner replaced only relays that were silent. One that runs reports from its memory.

**Fix.** A custodian whose disk has finished no write for 60 s is replaced like a dead one. After 5 s it is given no partition.

**Tests.** `a_relay_whose_disk_is_stuck_is_replaced_after_a_minute_and_given_nothing` in the planner, and the scene `test_a_relay_whose_disk_is_stuck_is_replaced`.

**Cost.** A disk that hangs for over a minute and then recovers causes a repair and a rebalancing.
