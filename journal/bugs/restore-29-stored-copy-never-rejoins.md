# restore-29: a node's stored copy never rejoined once both other nodes were replaced

**Found by** an independent tester of the operator's tools.

**How it showed.** The copy dialled the two old addresses for ever, and hung up on the new nodes. When one more node died, there was no leader.

**Cause.** A node learns a later list from the nodes that it knows, and from relays that dial it. Relays that have a leader dial nobody else.

**Fix.** A leader whose probes a node has hung up on three times, after showing its key, sends one relay there, as a follower would point to its leader. The node asks that relay for its placement, and the relay comes back.

**A design that was dropped.** The new nodes could show the placement themselves. But then a replaced node, which has the signing key, could name the nodes to any that starts, with no relay at all.

**Tests.** `an_old_folder_rejoins_after_both_other_nodes_were_replaced`, and the scene `test_a_stored_folder_rejoins_after_both_other_nodes_were_replaced`. A first scene passed without the fix: the killed node had led, so relays were still searching.

**Cost.** One relay dials anew every 3 s for as long as a node hangs up. A node that is down costs nothing.
