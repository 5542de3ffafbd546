# A suspended membership destroyed orders

**Found by** an independent tester of permissions.

**How it showed.** After `suspend --issued-by`, the accepted orders to and from a suspended member ended as `not_member` wherever another mission kept the edge open.

**Cause.** The gate took the suspension for a leaving. Grants also stopped naming the mission, which tells a sender to give its orders up.

**Fix.** The gate makes such orders wait, and grants go on naming the mission.

**Tests.** `a_suspended_members_orders_wait`, and the model.

**Wrong turns.** The first version leaked, which the model found in 3 of 600 seeds. A phone that is replaced during the suspension is not named in it, so the gate let its orders pass. Its grants now name the mission only once it is resumed.

**Cost.** An edge keeps its order, so all that is behind a waiting order waits too. `why` says so.
