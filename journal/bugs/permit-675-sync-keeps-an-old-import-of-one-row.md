# permit-675: a sync keeps a place that an import of one row gave before 0.6.0

**Found by** the fix of [permit-531](permit-531-old-imports-outlast-every-roster.md), as what it left. Open.

**How it shows.** The device stays in that filled mission, though the roster does not list it there. Each sync names it, until `mission join` or `mission leave` settles it.

**Why it stays.** Such an import left exactly what `device add` leaves, whose places a sync must keep.

**Test.** `a_sync_ends_what_an_import_of_one_row_has_given`, which is expected to fail.
