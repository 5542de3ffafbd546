# restore-425: an older roster under the same key settles a held-up sync

**Found by** an independent reviewer of the fix of restore-236. Rank 2.

**How it showed.** As restore-422, but the nightly job and the admin share a key. The leaver collected.

**Cause.** One key's syncs shared one mark.

**Fix.** A sync's mark names its list, by a hash of the file and its mapping. The command announces that before it has read a row. A request that names no list is known by its rows, with those that went ahead.

That alone lets an outage turn the order round: the admin repeats the newer list, the job's next try undoes it, and the last mark is gone. So a list keeps its mark while one that was first held up before it still has its own. Its caller hears that it is logged and must be repeated.
A `grant sync` that is only answered again, under its old id, keeps its mark too if a revocation has followed it.

**Also weighed.** Letting a list settle those that were held up before it. The job's first try can come after the admin's, with the older file. Refusing the later list until the earlier is settled: giving up is for all marks at once, so deliveries would open before the newer list is logged.

**Cost.** If a job's file changes between its tries, mail stops until someone gives the first try up. The order is by the nodes' wall clocks.

**Tests.** `no_other_list_settles_a_sync` extends the model, and failed before the fix. So did `another_list_under_the_same_key_is_no_repeat` and `an_older_list_does_not_get_the_last_word_by_being_repeated_last`. `a_sync_that_is_only_answered_again_does_not_get_the_last_word` came with the fix. The scene marked restore-425 is heavy.

**Review.** Broken on the real programs: restore-640, and in simulated time: restore-641. No sound way was found to let a job's changed file settle its first try: the same key, order and digests come from an admin's newer list and a job's stale one.
