# restore-208: on full disks, a backup or a replacement ends the authority

**Found by** an independent tester of backups and restores.

**How it showed.** `authority backup` ended one leader after another. `authority replace` ended the two nodes that stayed. Until then `status` said `All is well.`

**Cause.** Raft stops for good if a snapshot that it has asked for fails, and the backup did not look for room. A failed write of `members.toml` was fatal too. No node told the leader of its disk.

**Fix.** A node writes its snapshot first and tells Raft afterwards, so a lack of room only refuses the backup. If the log cannot be written anew, the purge is appended. A snapshot from the leader is turned away unless its copy fits. `members.toml` is written once there is room, and a replacement is refused while a node that stays is full. Probes say how many bytes a full node has left. `status` shows that as `authority_disk_full`, and an import or a renewal that would leave under 4 MiB is refused.

**Wrong guesses.** A look for room before the backup passes the scene, but the look is an estimate, and a short log can make a large snapshot. Refusing every import of over 500 rows on a full disk came next. The scene of custody-50 shows that ordinary work is meant to go on from the reserve, so the limit is now what is left of it.

**Cost.** No backup can be taken while the leader's disk is full. A large change that may take permission away is never refused, and can still spend the reserve.

**Tests.** The scenes marked restore-208, and `a_node_with_a_full_disk_is_a_problem_and_keeps_its_reserve_for_revocations`.
