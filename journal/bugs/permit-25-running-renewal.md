# A running renewal undid a leaving

**Found by** an independent tester of the operator's tools.

**How it showed.** A paced `grant renew --expiring` opened, seconds later, the lapsed edge of someone who had left while it ran.

**Cause.** It looked for leavings only when it chose its grants.

**Fix.** Each renewal is judged again when it is applied, against leavings and against a sync that has ended the explicit term.

**Tests.** `a_renewal_undoes_no_leaving`.

**Cost.** Its count is that of the plan.
