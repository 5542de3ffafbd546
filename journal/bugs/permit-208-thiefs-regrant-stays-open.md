# permit-208: `revoke --issued-by` left a regranted edge open

**Found by** an independent tester of the operator's tools.

**How it showed.** A stolen key regranted a revoked edge that a rule permits. The command said `withdrawn: 1`, and mail flowed.

**Cause.** It ended only the explicit term. The rule could not have opened the edge, but kept it open. If the term had lapsed, the command found nothing.

**Fix.** A regrant counts as a resumption by name, so the edge is suspended as well.

**Tests.** `test_issued_by_leaves_a_thiefs_regrant_open.py`. `permissions::widenings` sorts every request by what it can open, and plays 24 thefts against both `revoke` and `suspend`. On the old code, 11 of those 47 stayed open.

**Not chosen.** Revoking the edge again destroys its mail, and the regrant may have been a good one. A hold is reopened by any rule.
Operators' keys, relays and nodes that the key has added stay with the runbook's own steps: closing them unasked could leave a network with no admin or too few servers.

**Cost.** A good regrant needs `resume --edge` as well as its grant.
