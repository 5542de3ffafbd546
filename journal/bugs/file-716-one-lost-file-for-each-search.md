# file-716: a restored sender on a byte budget ends one lost file for each search

**Found by** an independent tester of clients' histories. In the load, four files of one bundle ended after 2, 12 and 44 s, and the last not within 86 s.

**How it showed.** A restore takes a bundle's twelve unsent files from its sender. After 30 calls of `sync` with a budget of 1 MB, one has ended as `damaged`, and eleven are still `coming` at the recipient. With no budget, all end.

**Cause.** On a budget, `tell_of_awaited_files` names one file an edge. The sender then counts its search as done, and the pauses between searches grow to a day.

**Fix.** A sender on a budget searches again in the call after it has fenced such a file, and relays no longer name a file that is fenced. Without the latter, the same file would be named until its recipient had come.

**Not chosen.** Naming more files at once, which no small budget could pay for.

**Cost.** One search for each lost file, and one more.

**Test.** `test_restored_sender_on_a_budget_ends_one_file.py`, which failed before.

**Review.** On real programs, with budgets of 4 kB, 20 kB and 1 MB, and with one restore or two, six lost files ended in six calls of about 1,350 bytes. Later calls took about 700, so the searches stop. A recipient that reads the bundle only afterwards waits for the next search, as it does without a budget.
