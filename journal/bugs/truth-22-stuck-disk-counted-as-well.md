# A relay whose disk hung counted as well

**Found by** an independent tester of the core, who froze a relay's file system.

**How it showed.** For 150 s `status` said "All is well. It can take 1 more failure". The operator stopped another relay, as the manual then allows, and sends and revocations stood still.

**Cause.** All that a relay reported came from its memory, or from its reads.

**Fix.** It reports for how long a sync has been awaited with none ending. From 5 s on it is `disk_stuck`, and counts as failed for accepting, for commits and for the margin.

**Tests.** `a_relay_says_for_how_long_its_disk_has_finished_no_sync`, and `a_relay_that_runs_but_saves_nothing_counts_as_failed`.

**Left.** The planner still replaces only silent relays, so the line tells the operator to stop this one.

**Cost.** A command from 0.3.0 cannot read a status that has the new condition.
