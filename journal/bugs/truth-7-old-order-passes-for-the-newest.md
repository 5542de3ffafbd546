# A restored sender's old order passed for its newest

The scene with an earlier release is now `upgrade::phones::a_late_order_is_marked_though_the_later_one_was_read_before_the_update`, on [a sample](../floor.md).

**Found by** independent readers of the promises, where it stood as a limit, who then showed it on the real programs. The simulator had met one case, and its checker excused it.

**How it showed.** *Retreat* came, and then the older *advance* from a backup of the sender, with nothing to tell which was the last word.

**Cause.** A backup can bring back a bundle after a later one has been delivered.

**Fix.** The recipient keeps the newest time of queueing that it has had on other branches, and marks what is older as `late`. The checker's
excuse is gone: what comes behind a later bundle must be marked, and nothing may be marked unless somebody was restored.

**Test.** `an_order_that_a_backup_brings_behind_a_later_one_is_marked_and_a_new_one_is_not`.

**Dropped on paper.** Dropping the old bundle, which would lose one that was accepted.

**Cost.** Applications must look at `late`. A new bundle can be marked after a restore, as the mark goes by bounds on the sender's clock.

**A sender whose clocks all went back with a snapshot** signed too early a time, and its new bundle went ahead of an older one that waited. The sender sees that jump at its next contact,
before the bundle leaves. It now signs the bundle again with no claim to a close time, so that its arrival counts. The bundle may be marked `late`, since it may as well be from before the snapshot.
Tests: `a_phone_whose_clocks_went_back_claims_no_close_time_for_what_it_queued`, and the scene `test_a_rolled_back_senders_bundle_does_not_jump_ahead`.

**A recipient that read the later bundle on 0.3.0** missed the mark, as an independent tester of the fix showed: its old records have no time for it. The update now takes the bound that they keep for counting notices.
The test is the scene `test_a_late_order_is_marked_though_the_later_one_was_read_before_the_update`.
