# restore-143: a kept revocation is dropped if its key ends before the restore does

Ended by [keeping no request](../held-up-restrictions.md).

**Found by** a reviewer of the fixes to kept requests, as the rest of [restore-140](restore-140-whole-list-only-kept.md).

**How it shows.** During a restore, `revoke --mission` exits with 3 and says that it is kept. Its key then expires, or is revoked. When the last relay returns, the request is dropped with no audit entry, and the phones collect.

**Cause.** A kept request is judged by what its key is when the log is whole, since the log may have lost that key's end. Nothing compares that end with when the request came.

**No fix has been tried.** It would have to tell an end that the log had lost from one that came later, also while the time is unknown. A mistake there lets a stolen key revoke for good.

**Test.** The scene `test_a_kept_revocation_outlasts_a_later_end_of_its_key` is expected to fail.
