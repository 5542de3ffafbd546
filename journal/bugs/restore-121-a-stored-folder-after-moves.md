# restore-121: a stored folder never rejoined once both other nodes had moved

**Found by** an independent tester of the operator's tools.

**How it showed.** The copy dialled the two old addresses for as long as anyone waited. When one more node died, there was no leader.

**Cause.** Since restore-29, a leader sends a relay to a node that hangs up on its probes. A moved node keeps its key, so the copy answered, and nobody told it the new addresses.

**Fix.** An answer that names outdated nodes or addresses counts like hanging up. After three in a row the leader sends a relay.

**Test.** The scene `test_a_stored_folder_rejoins_after_the_other_nodes_have_moved`.

**Cost.** One relay dials anew every 3 s for as long as a node answers that way.
