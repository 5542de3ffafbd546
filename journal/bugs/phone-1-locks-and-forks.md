# Queued bundles vanished after a backup or a fork

**Found by** an independent tester of the clients.

**How it showed.** An application copied its own open folder, as the manual allows. After any second process had opened and closed the folder, 5 of 9 bundles for which `send` had returned were gone. A daemon that forked lost all that it sent. `close` panicked in a child, and an idle child kept the collector's lock.

**Cause.** SQLite's locks are classic `fcntl` locks. A process loses them when it closes any descriptor of the file, and a child has none. The next process to close took itself for the last, and deleted the log that the application was still writing.

**Fix.**

- The store's file layer takes SQLite's locks itself, on the same bytes, as locks of the open file description (`sys/src/sqlite_locks.rs`). Each connection has its own descriptors, so a child that opens the folder shares nothing with its parent.
- A child closes those descriptors, and the collector's, before `fork` returns. SQLite's own mutexes are held over a fork.
- Each transaction checks, when it begins and after it has committed, that the store, its log and the log's index are still the folder's.
- In a child, calls on the parent's device fail with `closed`, and dropping it does nothing.

**Tests.** `locks::` in `sys`, `damage::no_commit_is_confirmed_that_the_next_start_would_not_find` and `applications::a_backup_by_the_application_itself_loses_nothing`.

**Dropped on paper.** Swapping SQLite's `fcntl` for one that takes the newer locks. SQLite shares one descriptor of the index within a process, so a child that opened the folder would have shared its parent's locks.

**Cost.** About 300 lines of `unsafe` plumbing, and five more `stat` calls a transaction. A child cannot use its parent's device.
