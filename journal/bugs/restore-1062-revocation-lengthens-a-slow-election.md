# restore-1062: a revocation during an election beside a slow disk stops deliveries for 10 to 15 s

**Open.** `bench/zones/run slow_election` shows it. See [elections](../elections.md).
