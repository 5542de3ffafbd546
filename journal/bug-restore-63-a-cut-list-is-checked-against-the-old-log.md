# restore-63: a list that is cut off in a name is checked against the old log

**Open.** No fix has been tried.

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** `unit-12` was newer than the backup, and the list ended in `unit-1` with no line break. An open authority refuses that. During the restore it was kept: `unit-1` was revoked, and `unit-12` stayed active. The command gave no warning. It came with the fix of restore-53.

**Cause.** `check_open_end` (`operator/src/lists.rs`) looks for longer names in the leader's log, which may be old (`may_be_old`).

**Suggested fix.** Send the open end with the request, and check it when the request is carried out. At the least, warn.

**Test.** The scene `test_a_list_that_is_cut_in_a_name_newer_than_the_backup_revokes_no_other_phone`, which is expected to fail.
