# file-716: a restored sender on a byte budget ends one lost file for each search (open)

**Found by** an independent tester of clients' histories. In the load, four files of one bundle ended after 2, 12 and 44 s, and the last not within 86 s.

**How it showed.** A restore takes a bundle's twelve unsent files from its sender. After 30 calls of `sync` with a budget of 1 MB, one has ended as `damaged`, and eleven are still `coming` at the recipient. With no budget, all end.

**Cause.** On a budget, `tell_of_awaited_files` names one file an edge. The sender then counts its search as done, and the pauses between searches grow to a day.

**Open.** No fix has been tried.

**Test.** `test_restored_sender_on_a_budget_ends_one_file.py` is expected to fail.
