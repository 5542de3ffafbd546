# truth-72: past 4,000 unexpired keyed bundles, a standby's repeat counts as new (open)

**Found by** reading the fix for [truth-68](bug-truth-68-standbys-repeat-is-a-new-order.md), and shown on the real programs.

**How it shows.** As truth-68, for a bundle that was sent while the server's custodians held the times of 4,000 others.

**Cause.** Each time is a note in the memory of three relays, so their number has a limit.

**Dropped on paper.** Making further bundles wait, which would stop a busy server for up to 30 days. Dropping the oldest notes, which the next merge brings back.

**Test.** The scene `test_a_busy_servers_standby_does_not_revive_what_was_withheld`, expected to fail.
