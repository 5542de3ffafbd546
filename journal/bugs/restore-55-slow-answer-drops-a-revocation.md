# restore-55: a revocation was dropped while a slow relay gave back what it had

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent tester of the operator's tools.

**How it showed.** After a restore, one relay answered over a slow link. `revoke --yes` waited for that answer, and exited with 3. The authority opened by itself, and the phone collected.

**Cause, fix and cost.** As for [restore-54](restore-54-revoked-name-voids-a-list.md): with half of the relays heard, a request that was held up was no longer kept.

**Tests.** `a_revocation_is_kept_while_a_relay_is_amid_its_answer`, and the scene `test_a_revocation_is_kept_while_a_slow_relay_gives_back_what_it_has`.
