# permit-672: after a restore, `--issued-by` misses a zone from before 0.6.0

**Found by** the fix of [permit-530](permit-530-issued-by-misses-old-zones-and-fills.md), as what it left.

**How it showed.** The phone stayed in that zone's missions. The answer named the import under *NOT undone*, and said to sync a roster.

**Cause.** Only the log knew whom such an import had touched. No card said so, and its audit entry has only the first names.

**Fix.** A leader gives each such zone the card that a later change of zone gets, as soon as it tends the grants. Relays keep that.

**What is left.** A restore from before those cards were made: [permit-753](permit-753-old-restore-has-lost-a-zones-author.md). The answer cannot tell the two apart, so after any restore it still names the import.

**Cost.** Once, a card for each device whose zone an earlier release has changed.

**Test.** `issued_by_finds_an_old_imports_zone_after_a_restore`, on a log that 0.5.0 wrote. It failed without the fix.

**Review.** On real programs, imported a zone under 0.5.0, upgraded, and restored an older backup. `revoke` and `suspend --issued-by` stopped its orders, and spared a good key's zone. A later zone by the thief was found too. The changed test keeps its assertion, and needs the new cards gone to reach its case.
