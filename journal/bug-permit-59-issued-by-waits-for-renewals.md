# permit-59: `--issued-by` can wait for the rules' own renewals (open)

**Found by** an independent tester of the fix for permit-52, which has caused it.

**How it shows.** While 62,250 edges renew themselves, one `grant renew` made `revoke --issued-by` take 17 s in place of 0.1 s. By reading, leavings wait behind it.

**Cause.** `grant renew` holds its lane while it waits for a turn that the rules' renewals take first, and `--issued-by` waits for that lane.

**No fix has been tried.** A renewal's first entry could skip its turn.

**Test.** `test_issued_by_does_not_wait_for_the_rules_renewals` is expected to fail.
