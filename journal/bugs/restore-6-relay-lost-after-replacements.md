# A relay never found the authority once all nodes were replaced

**Found by** an independent tester of the operator's tools.

**How it showed.** After three replacements, a relay that lost `data/` dialled its invite's dead nodes for ever. So did one that was merely down meanwhile.

**Cause.** A relay learnt the nodes only from a placement, and took a placement only from a leader, or from a peer once it had a lease.

**Fix.** A relay that has had no lease for 10 s says so to the peers that dial it. One with a later placement sends it, with the keys' cards. The relay checks it against
the root key, and adds the nodes to those that it tries. It listens only to peers that it knows, unless it knows none.

**A design that was dropped.** Noting the nodes in a file beside `data/` would not help a relay that was down, or one that starts from a stored copy of its folder.

**Test.** `a_relay_that_knows_only_replaced_nodes_learns_the_way_from_its_peers`, on real processes.

**Cost.** Two frames between relays, which release 0.3.0 ignores. A seized relay with a leaked key can now point a cut-off relay at a false leader, which took a replaced node's address before.

**The rest.** Nobody dialled a relay that had lost all its partitions, once its peers had restarted. Now the custodians of one partition, chosen by its id, keep a link to each such relay.
That costs three idle links for each. The scene is `test_a_wiped_relay_that_keeps_no_partition_returns_after_all_nodes_were_replaced`.
