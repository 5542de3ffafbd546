# restore-41: after a rollback, a kept revocation hit the name's next phone

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** a reviewer of the fix for [restore-30](restore-30-revocation-before-the-hearing.md), which caused it. No release had it.

**How it showed.** `revoke --device ben --yes` was kept twice, and the nodes' folders were copied. The network opened, and ben got a new phone. When the folders were put back, the new phone was revoked.

**Cause.** Relays gave the first request back, so it was not carried out again. The second had found nothing to do, and left no trace. The same held for a request that was refused since nobody had the name yet.

**Fix.** Such a request leaves an empty revocation, which relays give back like any other. Its id is derived from the request's, so that a caller's repeat does not pass for done.
Sparing phones by their date would need a time, which the hearing does not have.

**Tests.** `a_rollback_does_not_turn_a_kept_request_against_a_later_phone`, and the scene `test_a_rollback_does_not_turn_a_kept_revocation_against_the_new_phone`. Both failed before.

**Cost.** A number in the list of revocations for each such request, unless its key is revoked.

**Afterwards.** The fix of [restore-62](restore-62-a-refused-request-acts-after-a-rollback.md) put a card in the place of the empty revocation.
