# truth-27: a report leaves out what only a lost relay had handed over

Ended by [making doubt part of each answer](../doubt.md).

**Found by** a reader of the journal, where it stood as a limit. We then showed it on the real programs.

**How it shows.** Two custodians hang. The third hands a new bundle to a connected phone, and loses its disk. The other two are killed before they have read their copies.
The phone has read three bundles, and the report counts two. Their sender never heard *accepted* of the third.

**Cause.** In the middle of a run, a relay hands a bundle over before a second zone has it. Its clearance shows that it could have, but not how many.

**Not fixed, and no code was tried.** A relay would have to wait for a second zone before each handover, which adds an fsync to every delivery. A report cannot count a bundle of which no disk has a trace.

We went through that cure on paper, and it takes more than the wait. Only the custodian that a sender reached hears signals, so the other two would need a new frame to learn that a copy is safe elsewhere.
A bundle whose signals are lost with a link may have been accepted all the same, so it must be released somehow, and comparisons fetch but never give. And after a restart nothing says which bundles were safe.
To wait at the first custodian alone, for as long as its links last, would only move the loss five seconds on.

The report does set `doubt_until` here, for which [its page](../../docs/revocation-report.md#limits) says that such a bundle can be missing.

**A wrong guess.** With the two custodians killed first, the bundle was not handed over within 10 s.

**Test.** `test_a_report_counts_what_only_a_lost_relay_had_handed_over` is expected to fail. `test_a_report_that_misses_what_a_lost_relay_had_handed_over_says_so` passes, and holds the report to that warning.
