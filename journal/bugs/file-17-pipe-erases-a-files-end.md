# file-17: `recv` into a pipe erased a file's outcome unconfirmed, and printed `caught_up` before its files

**Found by** independent testers of histories and of dispatch servers.

**How it showed.** A reader that died never learnt that its file was declined. One that stopped at `caught_up` missed files.

**Cause.** Files' ends had no numbers, so `recv` erased each once it was read. It printed `caught_up` when the bundles had come, and again before any exit.

**Fix.** For a reader who confirms, one transaction turns a file's end into a numbered item of the inbox, as with outcomes. `caught_up` comes once, last, and only with exit code 0. If files are missing, the last line is `delayed`, with the reason `files`.

**Not chosen.** The gateway keeps a file in the store until its event is confirmed. Here a `recv` without `--save` shows no such line, and the next `confirm` would erase a file that nobody has. So the file is saved first, and only its line waits.

**Tests.** `test_pipe_erases_the_end_of_a_sent_file.py`, `test_recv_says_caught_up_before_its_files.py`, and `the_ends_of_a_file_come_again_until_they_are_confirmed`.

**Cost.** The store does not keep the path. So a `file` line comes again only to a `recv --save` whose folder still has the file.
