# A frozen process made the others ignore their timeouts

**Found by** an independent tester who followed up leads.

**How it showed.** One process was stopped while it held the store's write lock. In another, `sync(1 s)` took 21 s, or did not return.

**Cause.** The device's thread waited 10 s for the lock while it held the client's mutex, and took the mutex again at once.

**Fix.** An attempt waits 5 ms. The thread keeps its links and tries again, and callers repeat theirs without the mutex. The command waits for as long as its `--timeout`, and at least 2 s.

**Tests.** `applications::a_frozen_writer_is_waited_for_only_as_long_as_was_asked`.
