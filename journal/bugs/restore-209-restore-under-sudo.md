# restore-209: a restore under `sudo` left the nodes unable to start

**Found by** an independent tester of restores.

**How it showed.** The command said "Restored", and each node then exited with "Permission denied". Under the package, only root can both read a backup and write to a node's folder.

**Cause.** New files belonged to the caller.

**Fix.** Root reads the backup and the root key, and does all writing on a thread that has become the owner of the node's key.

**Test.** `test_restore_under_sudo_leaves_nodes_unable_to_start.py`.

**Considered and dropped.** A `chown` at the end is missed in a crash, and follows links that the node's user can lay. Giving every secret to its folder's or its predecessor's owner would hand root's backups and invites to whoever made a file of that name in `/tmp`.

**Cost.** The node's user must be able to reach its folder without a supplementary group.

**Review.** Only read. No find.
