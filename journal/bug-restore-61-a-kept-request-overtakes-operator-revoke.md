# restore-61: a stolen key's kept request overtakes an earlier `operator revoke`

**Open.** No fix has been tried.

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** During a hearing, with one relay of three up, an admin ran `operator revoke kim --yes`, which waited. 3 s later kim's key ran `revoke --mission ridge --yes`. The relays came back, the whole mission was revoked for good, and then the admin's command exited with 0.
The key's revocation was not yet confirmed, but nothing can stop a key while the hearing lasts. It showed after a restart, and not in one run after a restore. By reading it is as old as the fix of restore-30.

**Cause.** `is_kept_through_hearing` (`admin/src/message.rs`) covers only `Restrict`, and `leader/admin/mod.rs` parks all else behind the kept requests.

**Suggested fix.** Keep `RevokeOperator` too, in the order of asking.

**Test.** The scene `test_a_stolen_keys_request_does_not_overtake_the_keys_revocation`, which is expected to fail.
