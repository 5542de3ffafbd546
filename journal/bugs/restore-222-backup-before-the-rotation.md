# restore-222: the upgrade's only backup needed the root key

**Found by** an independent tester of upgrades.

**How it showed.** A restore from the backup of step 5 delivered nothing until the root key was fetched.

**Cause.** The step took the backup, and then changed the signing key.

**Fix.** The step has them the other way round.

**Test.** `test_upgrades_only_backup_needs_the_root_key.py`, which reads the order from the page.

**Cost.** None.
