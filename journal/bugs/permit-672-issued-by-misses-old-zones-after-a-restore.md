# permit-672: after a restore, `--issued-by` misses a zone from before 0.6.0

**Found by** the fix of [permit-530](permit-530-issued-by-misses-old-zones-and-fills.md), as what it left. Open.

**How it shows.** The phone stays in that zone's missions. The answer names the import under *NOT undone*, and says to sync a roster.

**Why it stays.** No card says whom such an import touched, and its audit entry has only the first names.

**Test.** `issued_by_finds_an_old_imports_zone_after_a_restore`, which is expected to fail.
