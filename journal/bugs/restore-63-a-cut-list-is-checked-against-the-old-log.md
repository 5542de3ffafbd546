# restore-63: a list that is cut off in a name is checked against the old log

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** `unit-12` was newer than the backup, and the list ended in `unit-1` with no line break. An open authority refuses that. During the restore it was kept: `unit-1` was revoked, and `unit-12` stayed active. The command gave no warning. It came with the fix of restore-53.

**Cause.** `check_open_end` (`operator/src/lists.rs`) looks for longer names in the leader's log, which may be old (`may_be_old`).

**Fix.** The request carries the list's open end, and the authority checks it against the whole log. A closed log keeps such a request, and does not carry it out at once.
If the last name then proves doubtful, refusing the list would let every phone on it collect, with nobody there to mend the file. So the other rows are carried out, and the last is only suspended. The audit trail says so, and so does a command that is still waiting.

**Tests.** The scene `test_a_list_that_is_cut_in_a_name_newer_than_the_backup_revokes_no_other_phone`, which failed before, and `a_last_name_that_may_be_cut_short_is_only_suspended`.

**Cost.** `Selection` has a new field. The phone whose name was cut off is not cut off, like any whose row the file has lost, and the one with the shorter name must be resumed.
