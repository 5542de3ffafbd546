# restore-621: a command hung on a key from a named pipe

**Found by** a reviewer of the fix for [restore-520](restore-520-admin-api-keeps-a-replaced-node.md). Rank 2.

**How it showed.** With `--admin` on a named pipe that was written once, `revoke` and `status` outlasted their timeouts, and said nothing. Before that fix, `status` worked so.

**Cause.** The search for the leader opened the file again, and waited for a writer.

**Fix.** Only a regular file is followed.

**Test.** `test_command_hangs_on_a_key_from_a_pipe.py`, which failed without the fix.

**Cost.** None.

**Review.** On real programs, the key came by process substitution and by standard input, once with the leader dead. Each command ended with 0.
