# permit-63: two routine renewals hid an edge that a stolen key had revived

The fix below has given way to [closing all that the key touched](../issued-by.md).

**Found by** an independent tester of the fixes to `--issued-by`.

**How it showed.** The key revived a lapsed edge, and an admin's `grant renew --skip-lapsed` extended it twice. After `revoke` and `resume --issued-by`, mail flowed.

**Cause.** A grant kept two extensions in all, and merging the oldest into the next dropped its issuer. The model's check counted every good renewal as a term of its own.

**Fix.** A grant keeps each operator's last two extensions, and merges only one operator's. One each would have cut a term to its first end if the stolen key had also done the routine renewals.

**Tests.** `test_routine_renewals_do_not_hide_a_revived_edge`, `permissions::lost_key`. In the model's `left_in_force`, a renewal of a running term now counts only if that would have run without the key. 1,000 random seeds did not reach the case on the old code, so a scripted story does.

**Cost.** Up to 80 bytes on a grant for each operator who has extended it. An extension is no longer forgotten, so without `--since` an old one makes a good edge lapse until it is granted again.
