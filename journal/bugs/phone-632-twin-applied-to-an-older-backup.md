# phone-632: a log's twin was applied to an older backup

**Found by** the reviewer of [phone-190](phone-190-kill-and-a-damaged-log.md), whose fix caused it, in a test of the store. Rank 3. It was not tried on the real programs.

**How it showed.** After a kill in a write, `device.db` is replaced by a backup and `device.db-wal` is deleted. The store then had the backup and that last write, without the writes between.

**Cause.** A twin knows only the pages that its log changes. A backup that differs in others passed for the twin's file.

**Fix.** If nothing of the log is left, the twin applies only once the file has some of it. Otherwise the write is dropped whole, since its call never returned.
A commit that does return before it is copied, as behind a reader, first *pins* its twin with a checksum of the whole file.

| not taken | why |
| --- | --- |
| A counter in the first page | Every commit would write one more page, three times |
| A checksum of the whole file in every twin | Every commit would read the store |

**Tests.** `a_twin_is_not_applied_to_a_backup_that_has_the_same_pages`, and `a_write_that_was_not_confirmed_is_whole_once_its_copying_has_begun`.

**Cost.** A commit that has waited a second for a reader reads the store once, and syncs once more.

**Beyond it.** SQLite applies a log that is left in the folder to any file. By the code, so does a twin if the last write has put back a sector that the backup has. A backup is therefore a whole folder, and replaces a whole folder.

**Review.** On real programs, `send` was killed at its first and at its second write to `device.db`. The file was replaced by an older backup, and the log deleted. The store opened, sent nothing from after the backup, and sent new mail.
