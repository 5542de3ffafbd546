# file-32: `recv --save` into a pipe signs for a file that its reader has not confirmed

Open, rank 2. **Found by** an independent reviewer of [file-17](file-17-pipe-erases-a-files-end.md).

**How it shows.** With failover on, the primary is lost before its reader confirms. The standby gets the report again, and its file ends as `restored`. The only copy is in the primary's folder of `--save`.

**Cause.** `replace_file_by_item` removes the file as it numbers the line, and to remove a file signs for it.

**What would end it.** Erase the pieces then, but keep the file's receipt back until its line is confirmed. Not tried.

**Test.** `test_pipe_signs_for_an_unconfirmed_file.py`.
