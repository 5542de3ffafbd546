# restore-320: a node that missed the upgrade splits the authority

**Found by** an independent tester of the upgrade. Rank 2.

**How it shows.** An authority node is down when the others go to 0.6.0, and later boots with 0.5.0. It catches up from a snapshot, and `status` only notes the mixed versions. While it leads, someone who had dropped out of a filled mission joins a mission again. Its revocation reopens two edges, and the others' three. Upgrading it mends nothing: `status` says `revocation_lost`, and the failure of one more node stops all deliveries.

**Cause.** Both releases write format 5, though 0.5.0 reads the new kinds of leaving as exceptions. It stops at a new log entry, but a snapshot takes it past those. The other nodes vote for it, and each works its `Rearrange` out by itself.

**Fix.** Log entries, snapshots and backups have version 6. A node on 0.5.0 exits at the first that it is sent, and catches up once it is upgraded. Version 5 opens and replays as it did.

**Tests.** `test_node_that_missed_the_upgrade_splits_the_authority.py`, which is heavy, and now upgrades the node once it has exited. `nothing_is_written_in_a_version_that_release_0_5_reads`.

**Review.** A second reader only upgraded all nodes at once, under a held-up request, and restored a backup of 0.5.0. Both worked.
