# custody-1230: the spread first placement puts the incident's faults on common mailboxes

**Found by** `postern-sim --scene incident --seeds 0..1`, which failed. Of 984 reconnects the longest took 44.4 s, against a bound of 2 s. The p99 was 0.37 s, and no promise broke.

**Cause,** worked out from `first.rs` and not traced. South-0 dies at second 9, and north-0 loses its recent mail at second 21. With four lanes those two shared partitions only with west-0.
With [19 lanes](../quickest-custodian.md#placement), every triple of nine relays has partitions.

| north, south, west | of 96 partitions, with 4 lanes | with 19 | forced wait |
| --- | --- | --- | --- |
| 0, 0, 0 | 16 | 2 | None, since west-0 has paired |
| 0, 0, 1 | 0 | 3 | 9 s. West-1 has no lease, so phones wait for north-0's start |
| 0, 0, 2 | 0 | 3 | 44 s, until south-0 is back, if west-2's heir has yet to fetch the mail |

Spreading makes it likelier that three faults meet on some mailboxes, and makes those mailboxes fewer. The four lanes escaped this incident only because of which relays it picks.

**Ended by taking the spread back.** With four lanes the same scene's longest reconnect is 0.48 s. The forced waits are still there for other choices of relays. An heir that fetches first what has only one whole copy left might shorten the second.
