# permit-751: a roster that is repeated over an hour after its commit counts as a new sync

**Found by** the fix of [permit-212](permit-212-repeat-of-a-pending-change.md), as what it left. Open.

**How it shows.** A sync is *pending*, and commits unheard. Its repeat, over an hour later, says that nobody has left. That is true of the repeat, and the first run's leavers are only in the audit. Members and edges are right.

**What failed.** We kept the counts of rows however late they come, as those of a leaving are. The next sync of the same file then reported the leaver again.

**Why no fix exists.** A command has no key. A late repeat and the next night's run are the same bytes from the same operator, after the same history, and want different counts. The admin API's keys could tell them apart, but there a repeat is documented to show the present state.

**Tests.** `a_pending_roster_keeps_its_counts_for_a_repeat_that_comes_hours_later` is expected to fail. `the_next_sync_of_the_same_file_reports_no_leaver_again` plays the same steps, and passes.
