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

## The simulator

It had never rolled back a relay that could not notice it along with the authority, and had kept such a relay's witness through power cuts. Both exceptions are gone. Its operator writes off a destroyed relay when `status` says `blackout`.

| seeds | failed |
| --- | --- |
| 1,500 of all kinds. A blackout waited 92 times, and the brake was on 218 times, as seen every 5 s | 0 |
| 3,168 with an old disk and a restore behind a revocation | 0 |
| 2,201 with a destroyed relay and a reboot of every machine | 0 |

Chance never reached the bug, though: with the wait taken out, those 3,168 seeds broke no revocation either. So "restored behind a revocation" now also rolls one saver back with its host, while the others are down.
Without the wait, 5 of 757 such seeds break P2. With it, 1 of 2,093 did (seed 6747): two revocations were committed as number 4, over four restores and two such rollbacks. The guess that ranks had misled was wrong.

## Two more places that took a restarted machine at its word

**A closed log's order** (seed 6747). The log closed, and heard three relays of five: two that had missed number 4, and the saver that was rolled back. That half settled the order, and a revocation by name took number 4.
The true one came back 15 ms later, as number 5. No mail leaked, since a closed log gives no lease, but a report by number was of another phone.

| option | why, or why not |
| --- | --- |
| Hold up revocations by name until every relay is heard | Each would need a repeat after any restore that follows a power cut. A list that was never committed could still take the number |
| Let a later list go first if its checkpoint is later than the log's | A saver's checkpoint on disk may be older than the log's last. The next leader would also rank the new revocation with the log |
| **Keep the lists, and order them again at each answer, until half of the relays that have kept running, or all, are heard** | Chosen. What the log has got since its last checkpoint goes last, so a pending number gives way |

**Clocks that are behind.** The nodes counted as having kept running if their uptime spanned the time since the log's last checkpoint. After a reboot that time comes from wall clocks.
With all of them a minute behind, the span was nothing once they reached the checkpoint's time, so the wait ended after a minute, and the revoked phone had a lease. The span now counts only if a node has kept the time in its memory.

## What is left

Machines that are rolled back with their memory seem to have kept running, and a revocation whose savers are all rolled back is lost. No rule can see either.

## An election that waited for a dead zone

`with_a_zone_down_the_survivors_lose_their_disks_in_turn` once stood still for eight minutes on a loaded machine. Its log is lost, so this cause is inferred. The logic rig shows the same symptom every time (`an_election_among_running_nodes_needs_no_second_witness`).

One zone is down, and a survivor's relay starts on an empty or old disk. It is no witness until it has had a lease. If a reign begins in that moment, it wants two witnesses before it gives a lease, and has one.

Two rules asked whether the log is old. The first wanted half of the relays as witnesses. The one above takes any of three proofs: every relay, half that have kept running, or most nodes that have run since the log's last checkpoint.
The first two proofs imply the first rule, so all that it still did was to overrule the third.

| option | why, or why not |
| --- | --- |
| Count a relay as a witness once a peer has refilled it | That is one witness counted twice. The peer may have missed the revocation |
| Go on if the witness had a lease in the last 10 s, so that nothing can have committed without it | A longer freeze stalls again |
| **Half of the relays must be heard, witnesses or not. Then any of the three proofs will do** | Chosen. A closed log still needs its witnesses |

The cost lies within a stated limit. If most nodes are rolled back with their memory, a saver that had lost its disk used to stop them, by luck, and one that was rolled back did not. Now neither does.

If one of the two surviving nodes has restarted too, the wait is forced. That node and the dead one may have committed a revocation, which the wiped relay and the dead one saved, while the third zone was cut off. With that node on an old disk, no byte in reach differs.
`status` then says `blackout` first, and names the relay. It used to lead with `zone_down`.
