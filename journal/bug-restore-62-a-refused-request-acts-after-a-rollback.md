# restore-62: a request that was refused for its role acts after a rollback

**Open.** No fix has been tried.

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** An issuer ran `revoke --device ben --yes` during a hearing, and the nodes were snapshotted. The network opened and rightly did nothing. Ben got a new phone, the issuer was made admin, and the snapshot was put back. The new phone was revoked, and its mail lost. It came with the fix of restore-43.

**Cause.** `deferral.rs` ends a request on `lacks_role` without a trace, so nothing tells the nodes after the rollback that it was dealt with.

**Suggested fix.** Leave the trace there too, or keep the time of asking and spare later phones. The latter would also mend restore-64.

**Test.** The scene `test_a_request_that_was_refused_for_its_role_does_not_act_after_a_rollback`, which is expected to fail.
