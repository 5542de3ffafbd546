# permit-58: a lost phone's listed edge stays closed after the runbook (open)

**Found by** an independent tester of the fix for permit-50, which has caused it.

**How it shows.** The lost key began a good edge, and one end is a lost phone. `revoke --issued-by` withdraws the edge, and `grant sync` calls its row unchanged. Released mail stays held and the new phone has no grant, until a second sync after the replacement.

**Cause.** `Plan::take` passes over a row with a revoked end if its edge is not open.

**No fix has been tried.** A sync could reopen a revoked phone's withdrawn edge. The fix for permit-50 stays, since the old bug was a leak.

**Test.** `test_a_listed_edge_works_after_the_runbook` is expected to fail.
