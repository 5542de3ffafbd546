# roster-606: a fast clock took live invites out of their file

**Found by** an independent tester of the operator's tools.

**How it showed.** An import with no invites of its own removed another list's, which still worked.

**Cause.** The command judged their ends by its own clock.

**Fix.** It goes by the authority's early bound, and removes none if it cannot ask.

**Test.** `a_fast_clock_takes_no_live_invite_out_of_the_file`.

**Review.** Only read. Nothing was found.
