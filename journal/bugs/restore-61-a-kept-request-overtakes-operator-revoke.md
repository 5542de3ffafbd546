# restore-61: a stolen key's kept request overtakes an earlier `operator revoke`

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** During a hearing, with one relay of three up, an admin ran `operator revoke kim --yes`, which waited. 3 s later kim's key ran `revoke --mission ridge --yes`. The relays came back, the whole mission was revoked for good, and then the admin's command exited with 0.
The key's revocation was not yet confirmed, but nothing can stop a key while the hearing lasts. It showed after a restart, and not in one run after a restore. By reading it is as old as the fix of restore-30.

**Cause.** `is_kept_through_hearing` (`admin/src/message.rs`) covers only `Restrict`, and `leader/admin/mod.rs` parks all else behind the kept requests.

**Fix.** `operator revoke` is kept too, in the order of asking. That alone was not enough: a restored log serves some requests as soon as half of the relays are heard. So from then on, a key that a valid admin's kept request revokes is served nothing until that is carried out.

**Tests.** The scene `test_a_stolen_keys_request_does_not_overtake_the_keys_revocation`, which failed before, and `nothing_that_a_key_asks_overtakes_its_kept_revocation`.

**Cost.** A stolen admin key's `operator revoke` is kept as well, as an open authority would have carried it out. What a key asked before its revocation was asked for is still carried out.
