# roster-1501: an operator's revocation after the sync's did not stop a new phone

**Found by** a review of the unattended sync, on `postern dev`.

**How it showed.** `--revoke-after` revoked a leaver. An operator then ran `postern revoke --device NAME`, and heard "In that state already". A later roster listed her id, and the sync invited a new phone, which got new mail.

**Cause.** A request to revoke a revoked phone logged nothing, and a phone keeps only the number of its first revocation.

**Fix.** The operator's revocation of such a phone gets a number of its own. `Holds` notes each phone that a revocation without a sync's cause names, in whatever order. It is rebuilt from the list, so no format changes, and a restore gets it back from the relays. A long sync asks again just before it logs the new phone.

**Test.** `a_return_brings_no_new_phone_for_one_that_an_operator_has_revoked_after_the_sync`.
