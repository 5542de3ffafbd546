# roster-1633: a revocation that crosses a sync's new phone misses it

**Found by** reading the fix of [roster-1501](roster-1501-revoking-a-revoked-leaver-changes-nothing.md), and then shown on the authority's logic. It is open.

**How it shows.** `--revoke-after` has revoked a leaver, and a roster lists her again. An operator revokes her by name while the sync's entry for her new phone is proposed and not yet applied. The revocation names the old phone and succeeds, and the sync hands out the new one's invite. With the revocation sent 0 to 13 steps of the test rig after the sync, one offset of the 14 ended so. Earlier ones got no new phone, and later ones revoked it.

By reading, the other order ends alike: the sync asks `is_revoked_as_leaver` while the revocation is proposed and not yet applied.

**Cause.** Each request decides by the applied state, and neither entry asks again when it is applied. The window is one write of the log.

**What to do.** Look at the device after you have revoked it during a sync, and revoke again if it is invited. The sync's answer names each new phone.

**A fix** needs both halves: a change of its own for the sync's new phone, which does nothing once the old one is revoked outright, and a revocation by name that waits for such a change to be applied before it selects.
