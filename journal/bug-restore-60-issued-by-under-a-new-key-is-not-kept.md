# restore-60: `--issued-by` under a key that is newer than the backup is not kept

**Open.** No fix has been tried.

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** A key was added after the backup. After the restore, with one relay of three up, its `revoke --issued-by lee --yes` exited with 3. The relays came back, and a phone that lee had invited collected. `suspend` does the same.
The command says that nothing is logged, but advises `revoke --yes`, which is what was typed. The fix of restore-43 missed this case.

**Cause.** `release::needed_for` makes the command ask for `status` first (`operator/src/client.rs`). The leader doubts the key, so the request itself is never offered.

**Suggested fix.** If that `status` ends in a doubt, offer the request all the same, provided that the doubt's wording or a field shows a leader of 0.4.0.

**Test.** The scene `test_issued_by_is_kept_under_a_key_that_is_newer_than_the_backup`, which is expected to fail.
