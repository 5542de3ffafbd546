# permit-753: a restore before the upgrade has lost who gave a zone

**Found by** the fix of [permit-672](permit-672-issued-by-misses-old-zones-after-a-restore.md), as what it left. Open.

**How it shows.** A key imports zones under 0.5.0, and the authority is restored from an older backup before 0.6.0 has run. `--issued-by` then leaves those phones in their zones' missions. It names the import under *NOT undone*, and says to sync a roster.

**Why no fix exists.** Relays gave back the zones, and an audit entry with a count and the first names. An import of those names and any others, as many, leaves the same. So only taking every zone away is sure to undo it, and that destroys the waiting orders of every zone's mission.

**Tests.** `issued_by_finds_an_old_imports_zone_after_a_restore_from_before_the_upgrade` is expected to fail. It takes the new cards from the relays, and runs no restore of 0.5.0. `issued_by_names_an_import_whose_zones_a_restore_has_made_untraceable` guards the answer.

**Review.** A second reader agrees, by reading, that the records are the same in both cases.
