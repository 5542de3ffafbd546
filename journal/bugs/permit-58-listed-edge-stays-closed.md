# permit-58: a lost phone's listed edge stayed closed after the runbook

**Found by** an independent tester of the fix for permit-50, which had caused it.

**How it showed.** The lost key began a good edge, and one end was a lost phone. `revoke --issued-by` withdrew the edge, and `grant sync` called its row unchanged. Released mail stayed held and the new phone had no grant.

**Cause.** A sync passed over a row with a revoked end, unless a quarantine on an open edge needed it.

**Fix.** It also grants such an edge again if that is held or has lapsed. The revoked phone gets nothing by it, and the next one takes the edge over.

**Tests.** `test_a_listed_edge_works_after_the_runbook`, `a_sync_brings_a_lost_phones_edge_back_for_the_next_phone`, and the model.

**Cost.** A revoked device's rows are renewed each time they lapse, for as long as the file has them.
