# custody-215: with a zone down, a relay whose every disk operation takes 3 s holds mail up for over a minute

**Open.** Found by the simulator, whose scene then got a milder disk. An independent review asked for the first one back.

**How it shows.** A minute after the disk has slowed, live deliveries still take up to 22 s, in all twelve seeds.

**Cause,** from [the first account](../second-failures.md), and not traced again. With two relays a zone the slow one is the fourth of six, so the move of its partitions waits for its own syncs.

**Test.** `nor_does_one_whose_every_operation_is_slow` is expected to fail.

[Why it stays](../forced-standstills.md).
