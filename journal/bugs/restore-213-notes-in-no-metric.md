# restore-213: no metric told of a key that was about to end

**Found by** an independent tester of what Postern assumes of its platform.

**How it showed.** The backups' key could lapse with no alert.

**Cause.** Only the codes of problems were exported, and `key_expiring` is a note.

**Fix.** `postern_authority_note` has the notes' codes, and `PosternKeyExpiring` follows it.

**Test.** `test_notes_of_status_are_in_no_metric.py`.

**Cost.** None.

**Review.** Only read. No find.
