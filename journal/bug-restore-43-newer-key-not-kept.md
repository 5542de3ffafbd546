# restore-43: a key that is newer than the backup cannot revoke until the relays are heard (open)

**Found by** a reviewer of the fix for [restore-30](bug-restore-30-revocation-before-the-hearing.md).

**How it shows.** After a restore, one relay of three is up. An operator who was added after the backup runs `revoke --yes`, which exits with 3. The other relays come, the authority opens by itself, and the phone collects.

**Cause.** The log does not know the key, so it keeps nothing. To the leader the caller is any stranger.

**Why it stays.** Keeping strangers' requests lets anyone who reaches a node write to its log, and crowd the true request out of any bounded space. A cure needs proof that the caller can carry, such as the operator's signed card in `admin.toml`.
**It has not been built.** The refusal now says that nothing is logged, and to use an older key.

**Test.** The scene `test_a_key_that_is_newer_than_the_backup_can_revoke_in_the_hearing` is expected to fail.
