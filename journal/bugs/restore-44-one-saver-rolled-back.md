# restore-44: a revocation lapsed if the nodes and one relay that saved it were rolled back

**Found by** reading, while [restore-42](restore-42-write-off-shortens-the-hearing.md) was traced, and shown on real processes.

**How it showed.** One relay of three missed a revocation, which the other two committed. The three nodes' folders and one of those two relays were put back from copies. The third relay could not reach the authority.
The leader heard two relays that agreed with its log, and opened. The revoked phone collected. The third relay need only have been the last to call.

**Cause.** Half of the relays meet any majority, but the one in which they met had forgotten. Three things could have told the leader, and none was used.

**Fix.**

| who knows | now |
| --- | --- |
| The rolled-back relay, from the store's witness in memory, or from damage | It is no witness until it has had a lease, like one with an empty disk. It notes that on its disk, so a later reboot changes nothing |
| The third relay, a moment later | Unless most nodes, or half of the relays, have kept running, the leader gives the others 3 s |
| The third relay, which reaches only its peers | A relay that the authority does not serve shows its peers its checkpoint, and they show the leader. That closes the log, which then waits for every relay |

What is left is [restore-45](restore-45-rollback-like-a-power-cut.md).

**What was weighed.** Peers could pass the revocations themselves on. But after a restore two lists can differ, and a relay would then need a rule for whose to take. A checkpoint changes nothing in the relay that carries it.

At first a relay that had restarted only answered its callers. If all three had restarted, nobody called, so such a relay now calls its peers itself.

**Tests.** `restore::savers` in the logic tests, and the scenes `test_a_revocation_outlasts_the_rollback_of_the_nodes_and_of_one_relay_that_saved_it` and
`test_a_relay_that_finds_its_disk_old_has_the_leader_wait_for_the_other_saver`. The simulator now lets a restore meet any old disk that the witness exposes.

**Cost.** After a power cut from which a relay does not return, deliveries start 3 s later. With one relay of three down and another just back on an old or damaged disk, a new leader waits for the first, or for its write-off.
Two fields in a relay's `Hello`, one frame between relays, and one kind of record in a relay's store.
