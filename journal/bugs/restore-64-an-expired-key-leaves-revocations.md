# restore-64: an expired key leaves empty revocations

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** Each request of an expired key during a hearing left a committed, empty revocation under its name, with no audit entry. By reading there can be 1,024 for each hearing. No device is touched. It came with the fix of restore-43.

**Cause.** `deferral.rs` leaves no trace only for revoked keys. For an expired one, the trace is what prevents restore-62 if the key is renewed.

**Fix.** That of [restore-62](restore-62-a-refused-request-acts-after-a-rollback.md): the trace is a card, and no revocation.

**Tests.** The scene `test_an_expired_key_leaves_no_revocation`, which failed before, and `a_request_is_judged_once_whatever_its_key_becomes`.
