# restore-141: the last admin's kept revocation of itself locked it out of a restore

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** a reviewer of the fix for restore-61, which caused it.

**How it showed.** During a restore the only admin asked to revoke its own key. The request could only be refused, but until then none of that key's requests was served, not even the write-off that would have ended the restore.

**Cause.** A key waits while its revocation is kept, and that rule did not ask whether it could be revoked at all.

**Fix.** It asks, as the revocation itself does.

**Test.** The scene `test_the_last_admin_is_not_locked_out_by_its_own_kept_revocation`, seen to fail without the fix.

**Cost.** None that we know of.
