# file-511: one sender's files for a gateway end each other as `over_limit`

An independent tester of the clients found it.

**How it showed.** Ana queued six films of 15 to 23 MiB for a connected gateway, on an edge whose share was 28 MiB. Three ended as `over_limit`. Queued one after another, such films all come.

**Cause.** After `quota_exceeded` the uploader passes to the edge's next file, and each file retries after its own pause. Freed room thus goes to a later file, two are half stored, and the relay's `must_give_way` ends the larger.

**First fix.** Once a piece was refused for its edge's share, that edge's files went one by one for the rest of the link. But up to 16 MiB are on their way when that refusal comes, and the next file's could get room that was freed just then. A refusal for another reason also let the next file pass.

**Fix.** An edge's files of several pieces always go one by one: the next begins once the last is stored. A file waits for all its recipients while any of them is behind a file that is moving, so that its pieces still go once. It passes a recipient that is refused. A file of one piece is never half stored, and passes.

**Files of different missions.** One passes a file whose own mission may be barred, since that can last for days. On a byte budget that is any file that an earlier call had refused. If both end up half stored, the relay's rule for rival files applies.

**A file that a gateway had read of under 0.5.0** waited and was not refused, since it had no slip. It now [has one](file-720-no-slip-for-a-file-from-before-the-update.md).

**Cost.** A round trip and a sync between two such files of one edge. It was not measured.

**Tests.** `test_a_file_that_the_gateway_has_read_of_on_0_5_0_is_refused_too`, `test_films_that_fit_one_by_one_all_come`, `an_edges_long_file_does_not_begin_before_the_last_is_stored`, `long_files_go_once_for_recipients_that_are_answered_in_turn_and_pass_one_that_has_no_room`.

**Review.** On real programs, with and without a byte budget, later files reached their other recipient past a first file whose edge was full, whose recipient was suspended or revoked, or that was cancelled. They do not pass pieces that get no answer at all, which is new: [file-861](file-861-unanswered-recipient-holds-up-files.md). Files of different missions were not tried.
