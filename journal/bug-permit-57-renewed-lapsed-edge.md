# permit-57: a stolen key's renewal of a lapsed edge outlives the runbook (open)

**Found by** an independent tester of the fix for permit-50.

**How it shows.** The key runs `grant renew --expiring`, which revives lapsed edges. `revoke --issued-by` only suspends them, and after `resume --issued-by` mail flows.

**Cause.** Only a grant notes who began an explicit term, and a renewal does not.

**No fix has been tried.** `Change::Renew` could note it where the explicit term had ended.

**Test.** `test_a_renewal_of_a_lapsed_edge_is_taken_back` is expected to fail.
