# file-32: `recv --save` into a pipe signs for a file that its reader has not confirmed

**Found by** an independent reviewer of [file-17](file-17-pipe-erases-a-files-end.md).

**How it shows.** With failover on, the primary is lost before its reader confirms. The standby gets the report again, and its file ends as `restored`. The only copy is in the primary's folder of `--save`.

**Cause.** `replace_file_by_item` removes the file as it numbers the line, and to remove a file signs for it.

**Fix.** Removing a file erases its pieces, but its receipt waits until the item that tells of it is confirmed. That holds for the gateway's `DELETE` too.

**Left.** [file-572](file-572-pipe-signs-on-a-full-disk.md).

**Tests.** `test_pipe_signs_for_an_unconfirmed_file.py`, `a_file_that_has_become_an_item_is_signed_for_once_that_is_confirmed`.

**Review.** Only read.
