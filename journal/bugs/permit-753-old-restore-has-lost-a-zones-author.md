# permit-753: a restore before the upgrade has lost who gave a zone

**Found by** the fix of [permit-672](permit-672-issued-by-misses-old-zones-after-a-restore.md), as what it left.

**How it showed.** A key imports zones under 0.5.0, and the authority is restored from an older backup before 0.6.0 has run. `--issued-by` then leaves those phones in their zones' missions. It names the import under *NOT undone*, and says to sync a roster.

**Why we believed that no fix exists.** Relays gave back the zones, and an audit entry with a count and the first names. An import of those names and any others, as many, leaves the same. So only taking every zone away is sure to undo it, and that destroys the waiting orders of every zone's mission.

**Fix.** That proof weighed only keeping and destroying. The place is now held: see [Doubt holds mail](../doubt-holds-mail.md). The tests are in `crates/authority/tests/logic/permissions/old_data.rs`.
