# restore-100: during a restore, `--since 12h` counted back from the backup

**Found by** reading, while [restore-60](restore-60-issued-by-under-a-new-key-is-not-kept.md) was fixed.

**How it showed.** With one relay of three up after a restore, `revoke --issued-by lee --since 25s --yes` was kept. When the relays came, it also revoked a good phone that lee had invited before that time.

**Cause.** The command turns a length into a date by the time in `status`. A leader that still waits for relays gives the last time that it knows of, which is the backup's, or that of the outage's start.

**Fix.** Such a leader also gives its nodes' wall clocks, and the command takes the earlier of those and its own. It never goes back before the last known time.

**Not chosen.** Refusing a length until the time is known, since the request would then not be kept.

**Test.** The scene `test_a_length_in_since_does_not_count_back_from_the_backup`, which failed before.

**Cost.** `status --json` has a new field, `wall_time`, while the time is not known. A wall clock that is behind still selects too much, though no more than before.
A key that is newer than the backup gets no `status`, so it is told that nothing is logged, and to give a date.
