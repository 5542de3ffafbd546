# permit-751: a roster that is repeated over an hour after its commit counts as a new sync

**Found by** the fix of [permit-212](permit-212-repeat-of-a-pending-change.md), as what it left.

**How it showed.** A sync is *pending*, and commits unheard. Its repeat, over an hour later, said that nobody had left. That is true of the repeat, and the first run's leavers were only in the audit.

**What failed.** We kept the counts of rows however late they come, as those of a leaving are. The next sync of the same file then reported the leaver again. A command has no key, so a late repeat and the next night's run are the same bytes after the same history, and we concluded that no fix exists.

**Fix.** That holds only if the answer has one set of counts. It now has this run's, and apart from those, once, what the unanswered run did. A request with a key needs no guess, and its [operation](../typed-operations.md) keeps its counts for as long as they are unheard.

**Tests.** `a_roster_that_comes_again_hours_later_tells_once_what_its_unanswered_run_did` and `a_pending_roster_keeps_its_counts_for_a_repeat_under_its_key_that_comes_hours_later`. They replace a test that was expected to fail, and that contradicted `the_next_sync_of_the_same_file_reports_no_leaver_again`.
