# roster-1632: the repeat of an operator's revocation waited only for the sync's

**Found by** reading the fix of [roster-1501](roster-1501-revoking-a-revoked-leaver-changes-nothing.md). No release had it.

**How it showed.** A sync had revoked a leaver, and an operator revoked her too while the relays were silent. A second `revoke` named the sync's number, which was long committed. The operator's own was not, so a restore could still have lost it, and a roster would then have invited a new phone.

**Fix.** `Holds` keeps the number of the operator's revocation, and a request takes that for the phone's.

**Test.** `a_repeat_of_an_operators_revocation_after_the_syncs_waits_for_the_operators`.
