# A routine renewal followed a mover

**Found by** an independent tester of permissions.

**How it showed.** `ana` moved to another mission, and her explicit grants lapsed. `grant renew --expiring`, or the old file, gave her the old mission's edges and mail for 30 days.

**Cause.** Both asked only whether she was in no mission, or whether the edge was held. An explicit grant that lapses is not held.

**Fix.** One test serves files and renewals, `Leavings::departed_end`. It also passes over an edge whose ends share no mission, if one left the other's after the edge was last granted. `grant add` still grants it, and renewals then go on.

**Tests.** `neither_a_renewal_nor_a_file_follows_a_mover`, and the model.

**Wrong turns.** Two of 400 simulator seeds then stuck. The simulated operator renewed such edges by a file's row, and took *skipped* for granted. It now follows the answer's advice and grants by hand, as it did after a restore.

**Cost.** An edge that is meant to outlast a move needs one `grant add` after it. A renewal counts the others as `parted`.
