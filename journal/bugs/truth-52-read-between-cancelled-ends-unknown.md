# truth-52: bundles that were read between many cancelled ones end as *unknown* (open)

**Found by** reading the fix for truth-20. A reviewer showed it on the real programs.

**How it shows.** A sender cancels every second one of 300 bundles, and is offline while the recipient reads the others. It hears *delivered* of 64, and *unknown* of 86.

**Cause.** A receipt lists 64 ranges of skips, and folds older ones into *unknown*. A cancellation comes after the positions are fixed, so the sender cannot end the run in time.

**Not fixed, and no code was tried.** Ending every run at 128 bundles would have relays keep a receipt for each 128. Leaving cancelled positions out would tell a backup that they were delivered.
A cure needs longer receipts, or several for one run, and released relays take neither.
A new reason byte for "only cancelled ones are missing in this range" would pass released relays, which read it as *unknown*. But a backup or standby of the sender does not know which were cancelled, and would call those delivered.

**Test.** `test_bundles_that_were_read_between_many_cancelled_ones_end_as_delivered` is expected to fail.
