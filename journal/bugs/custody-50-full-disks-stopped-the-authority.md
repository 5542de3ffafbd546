# custody-50: full disks stopped the authority, and with it all deliveries

**Found by** a reader of the manual, where it stood as a limit. We then showed it on the real programs.

**How it showed.** Other files filled the three nodes' disks, as a common cause would. Two nodes exited within 20 s. No revocation could be made, and no phone got mail.

**Cause.** Every failed write ended the node, and the log took its blocks only as it grew.

**Fix.** The log holds 8 MiB of blocks beyond its end. A node begins no snapshot that may not fit, and starts from its old log file if there is no room for a new one.
Its notes of relays and retired keys wait for room. It logs the state and raises `postern_authority_disk_full`, on which an alert pages.

**What the first attempt missed.** The list of nodes is written again with each placement, so a relay's death still ended all three. That write may now fail if the nodes are the same.

**Test.** `test_deliveries_and_revocations_go_on_while_the_authoritys_disks_are_full`, on tmpfs.

**What is left.** A node still exits when the reserve is spent, when it must take a snapshot from the leader, or when the nodes change. `postern status` does not name the problem. A file system that copies on write may not honour the reserve.

**Cost.** 8 MiB of disk on each node.
