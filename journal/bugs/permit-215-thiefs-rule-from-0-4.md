# permit-215: a thief's rule from 0.4.0 outlasted `--issued-by`

**Found by** an independent tester of permissions. Rank 2.

**How it showed.** A stolen key set `--talk all` under 0.4.0, and a good one gave the mission a later end. After the upgrade, `revoke --issued-by` left the rule in force.

**Cause.** The later end took the rule's only issue.

**Fix.** A rule's card now says whether its author is surely known. If not, the command looks in the audit for the entry that last changed who may talk. Old logs replay as they did.

**Test.** `test_thiefs_rule_from_0_4_outlasts_issued_by.py`.

**Cost.** The audit reads the same for a later end and for the same `--talk` again. So the thief's rule is closed even if a good key restated it before 0.6.0.

**Review.** A reviewer read the fix, and tried nothing new.
