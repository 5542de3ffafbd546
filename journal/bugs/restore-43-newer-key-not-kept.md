# restore-43: a key that was newer than the backup could not revoke until the relays were heard

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** a reviewer of the fix for [restore-30](restore-30-revocation-before-the-hearing.md).

**How it showed.** After a restore, one relay of three was up. An operator who was added after the backup ran `revoke --yes`, which exited with 3. The other relays came, the authority opened by itself, and the phone collected.
A key that was renewed or promoted since the backup fared the same.

**Cause.** The log did not accept the key, so it kept nothing. The command did not even send its request, since its search for the leader was turned away.

**Fix.** Until half of the relays are heard, the leader keeps such a request under the caller's key, whoever that is. It is checked when the log is whole, like any kept request. The command offers it to a leader that most nodes confirm.

**A wrong guess.** That this needs a signed card in `admin.toml`, since strangers could otherwise crowd the true request out. They can, but that only brings back the old refusal. And a key that has never been used has no card.

**Tests.** `restore::kept` in the logic tests, and the scene `test_a_key_that_is_newer_than_the_backup_can_revoke_in_the_hearing`.

**Cost.** During a hearing, anyone who reaches the leader can put 1,024 requests or 8 MiB into the log, shared among all unknown keys, and 64 KiB a request. Each costs one log entry before the first lease, and leaves no trace.
Known keys have room of their own. A request that finds no room is told that nothing is logged.
