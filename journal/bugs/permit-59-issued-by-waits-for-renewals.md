# permit-59: `--issued-by` could wait for the rules' own renewals

**Found by** an independent tester of the fix for permit-52, which had caused it.

**How it showed.** While 62,250 edges renewed themselves, one `grant renew` made `revoke --issued-by` take 17 s in place of 0.1 s.

**Cause.** `grant renew` held its lane while it waited for a turn that the rules' renewals take first, and `--issued-by` waits for that lane.

**Fix.** A renewal has its lane only for one entry at a time. The first goes at once, and the others wait for their turn outside it.

**Tests.** The heavy scene `test_issued_by_does_not_wait_for_the_rules_renewals`, and `a_renewal_does_not_make_it_wait_for_the_rules_renewals`.

**Cost.** Each `grant renew` renews 32 edges ahead of the pace.
