# restore-44: a revocation lapses if the nodes and one relay that saved it are rolled back, and the other is unheard (open)

**Found by** reading, while [restore-42](bug-restore-42-write-off-shortens-the-hearing.md) was traced, and shown on real processes.

**How it shows.** One relay of three misses a revocation, which the other two commit. The three nodes' folders and one of those two relays are put back from copies. The third relay cannot reach the authority.
The leader hears two relays that agree with its log, and opens. The revoked phone collects, until the third relay is heard.

**Cause.** Half of the relays meet any majority, but the one in which they meet has forgotten. `authority restore` is not affected, since a log from a backup waits for every relay.

**Why it stays.** If the third relay is down, the leader sees just what it sees after a power cut from which one relay does not return. To wait for that relay would turn every such outage into a lasting one.
While the third relay runs and reaches its peers, they could show the leader its later checkpoint. **That has not been built.**

**Test.** The scene `test_a_revocation_outlasts_the_rollback_of_the_nodes_and_of_one_relay_that_saved_it` is expected to fail.
The simulator keeps the two rollbacks apart. When it did not, one seed of 440 that drew both behind a revocation opened the authority in this way.
