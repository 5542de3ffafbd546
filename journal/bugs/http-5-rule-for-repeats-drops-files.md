# http-5: the manual's rule for repeats lost files and outcomes

**Found by** an independent tester of standbys.

**How it showed.** A consumer that dropped repeats by `id`, as the manual said, lost every file and all but one of an order's outcomes.

**Cause.** A bundle shares its `id` with its files and outcomes, and events had none of their own.

**Fix.** `event_id` is a hash of what an event tells (`gateway/src/event_ids.rs`), so a standby gives the same. A notice keeps its edge and position for that.

**Tests.** `test_a_consumer_that_obeys_the_manual_loses_nothing` and `each_event_has_an_id_of_its_own_which_a_standby_gives_it_too`.

**Cost.** Consumers must change their rule. A standby may divide the same skipped bundles among other notices.

**Review.** Two equal notices and two outcomes that 0.5.0's gateway had stored each got an id of their own.
