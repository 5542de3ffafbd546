# After a blackout, wait for every relay

## The problem

One relay of three misses a revocation. The nodes and the second relay go back to snapshots, and so reboot. The third is down. Every running machine then holds the same bytes as after a power cut in which nobody revoked anything.
The leader gave the third relay 3 s and went on, and the revoked phone collected ([restore-45](bugs/restore-45-rollback-like-a-power-cut.md)).

That file calls a fix impossible. It is, but only while a power cut must end unaided with a relay dead, which [restore-57](bugs/restore-57-one-bit-shuts-the-authority.md)'s scene demanded. One of the two promises had to go.

## Options

| option | why, or why not |
| --- | --- |
| A longer timeout | No length shows that the unheard relay has nothing newer |
| More witnesses in memory | A reboot takes them all |
| **Wait for every relay, or its write-off** | Chosen: a fault may cost time, but never a right answer |

The wait applies only if most nodes have restarted **and** fewer than half of the relays have had a lease since they started. An election, an upgrade of the three nodes, or the loss of a zone does not meet both.

## What it costs

- After a total power cut, one dead relay stops all delivery until someone brings the root key. The more relays, the likelier that is. `status` says `blackout` with the command, and `PosternAuthorityWaits` pages.
- A write-off is final, so a relay that is only slow to return should be waited for.
- restore-57 and restore-58 ask that a relay counts as a witness. After a write-off every relay left has spoken, and it would not matter whether it counts. So their scenes now keep two nodes running and kill the leader, which still needs that witness and no operator.
- Fourteen logic tests need a leader that goes on from an old log without one relay. Only nodes that are rolled back with their memory still do that, so the tests set that up, with the same checks.

## What is left

Machines that are rolled back with their memory seem to have kept running, and a revocation whose savers are all rolled back is lost. No rule can see either.
