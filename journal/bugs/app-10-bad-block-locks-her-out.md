# app-10: one bad block locked her out

**Found by** an independent tester of the web app.

**How it showed.** With one unreadable block in one of the store's two files, every unlocking said "Something went wrong".

**Cause.** Only wrong bytes counted as damage, and a disk reports a bad block as an error.

**Fix.** A failed read is repeated block by block. A block that fails in one file alone counts as damage there, and that file is then written anew, since a disk refuses a write to a part of a bad block. If both files fail at one place, the error stays an error: it may pass, and "damaged" offers to erase everything. A copy from one file to the other never takes the stand-in zeros.

**Tests.** `test_one_bad_block_locks_her_out.py`, and `a_bad_block_in_one_file_is_left_behind_and_in_both_costs_nothing_once_it_reads_again`, which tries every block.

**Review.** Tried in Chromium with the first file's last block bad, and on a simulated disk with a bad block in each file, which found [app-453](app-453-a-bad-block-in-each-file.md).
