# restore-45: a rollback that looks like a power cut

Ended by [waiting for every relay after a blackout](../blackout.md).

**Found by** fixing [restore-44](restore-44-one-saver-rolled-back.md), of which it is the rest, and shown on real processes.

**How it shows.** One relay of three misses a revocation. The nodes and the second relay go back to snapshots of their machines, and so reboot. The third relay is down. The revoked phone collects until the third is heard.

**Why no fix is possible** while a power cut ends by itself. In a twin run those machines lose power at the moment of the snapshots, nobody revokes anything, and the third relay never returns.
Every disk, clock and memory of the five running machines is the same in both. To wait in the first is to wait in the second, until an operator brings the root key.

**What could still be narrowed,** and is not.

- The nodes have no witness in memory. It would help where their folders are put back without a reboot, while the relay's host does reboot.
- A relay leaves marks with its witness only once it has been whole.
- A peer shows a checkpoint, and no revocation. That proves nothing if it is no later than the snapshot's: the relay was cut off within a second of the snapshot, or killed within 5 s.

**Test.** The scene `test_a_revocation_outlasts_a_rollback_that_looks_like_a_power_cut` is expected to fail.
