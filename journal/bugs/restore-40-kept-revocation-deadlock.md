# restore-40: a kept `revoke --issued-by` stopped the authority for good

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** a reviewer of the fix for [restore-30](restore-30-revocation-before-the-hearing.md), which caused it. No release had it.

**How it showed.** While half of the relays were unheard, an operator revoked a phone, and then revoked by issuer with nothing left to revoke. When the relays came, no lease was given and every command hung, also after a restart.

**Cause.** Such a request logs nothing, and waits for the latest revocation to commit. But nothing commits until every kept request has ended.

**Fix.** A kept request ends as soon as it has found nothing to log. Its only other waits are for an import and for its lane, and neither needs a lease. `status` and the lists of relays and nodes no longer wait behind kept requests.

**Tests.** `a_kept_request_that_waits_only_for_a_commit_holds_up_no_lease`, and the scene `test_a_kept_revocation_with_nothing_to_do_does_not_stop_the_authority`. Both failed before.
