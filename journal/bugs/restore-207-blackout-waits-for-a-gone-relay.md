# restore-207: after a power cut, the authority waits for a relay that was written off or revoked

**Found by** an independent tester of backups and restores.

**How it showed.** Nothing was delivered, and `status` said to start a relay that the authority would have turned away.

**Cause.** A hearing after a blackout waited for every witness. A relay stays a witness until a placement without it takes effect, which needs its successor.

**Fix.** The hearing does not wait for a relay that its log refuses. Such a relay has been given nothing since that entry, so it cannot show that the log is old. A restore had the same fault in `needed`, and no longer waits for a relay that is written off. For a revoked one it still needs the root key, since a closed log takes `relay revoke` from any admin. `status` now says that, and no longer "start it".

**Not chosen.** Having `write-off --root-key` always drop the witness would pass half of the scene. It does nothing for the usual write-off, which needs no root key.

**Tests.** The scene marked restore-207, and `no_power_cut_waits_for_a_relay_that_was_given_up_before_it`.
