# restore-221: `authority list --save` under `sudo` ended the daily backups

**Found by** an independent tester of the operator's tools.

**How it showed.** The backups' key then belonged to root, and each later backup failed.

**Cause.** The cause of [restore-209](restore-209-restore-under-sudo.md) in another place. Here the folder is root's, so becoming the file's owner does not do.

**Fix.** A secret that is read and written back keeps its owner.

**Test.** `test_saving_the_nodes_under_sudo_ends_the_daily_backups.py`.

**Cost.** None.

**Review.** Only read. No find.
