# restore-62: a request that was refused for its role acts after a rollback

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** An issuer ran `revoke --device ben --yes` during a hearing, and the nodes were snapshotted. The network opened and rightly did nothing. Ben got a new phone, the issuer was made admin, and the snapshot was put back. The new phone was revoked, and its mail lost. It came with the fix of restore-43.

**Cause.** `deferral.rs` ends a request on `lacks_role` without a trace, so nothing tells the nodes after the rollback that it was dealt with.

**Fix.** Every kept request now ends in the same way, whatever came of it and whoever asked: with a card that says that it has been judged. Relays are fed that card before any later phone or key, and give it back to an old log, which then passes the request over.
The card replaces the empty revocation of [restore-41](restore-41-kept-revocation-after-rollback.md), and the rules for who got one. A valid key's refused request also gets an entry in the audit trail, with the reason.

**Not chosen.** Keeping the time of asking. A hearing has only wall clocks, and one that is behind would spare the stolen phone.

**Tests.** The scene `test_a_request_that_was_refused_for_its_role_does_not_act_after_a_rollback`, which failed before, and `a_request_is_judged_once_whatever_its_key_becomes`.

**Cost.** One small card on every relay for each kept request, strangers' too: at most 1,024 for each key, or for all strangers, in a hearing. `Dossier` has a new kind, which only the authority reads.
