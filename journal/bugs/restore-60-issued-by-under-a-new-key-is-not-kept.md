# restore-60: `--issued-by` under a key that is newer than the backup is not kept

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** A key was added after the backup. After the restore, with one relay of three up, its `revoke --issued-by lee --yes` exited with 3. The relays came back, and a phone that lee had invited collected. `suspend` does the same.
The command says that nothing is logged, but advises `revoke --yes`, which is what was typed. The fix of restore-43 missed this case.

**Cause.** `release::needed_for` makes the command ask for `status` first (`operator/src/client.rs`). The leader doubts the key, so the request itself is never offered.

**Fix.** While it waits for that `status`, the command offers the request to a leader that doubts the key. It does so only if the doubt has this release's advice in it, since an earlier leader keeps nothing and might misread the request.

**Test.** The scene `test_issued_by_is_kept_under_a_key_that_is_newer_than_the_backup`, which failed before.
