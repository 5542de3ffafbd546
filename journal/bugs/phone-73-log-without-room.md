# phone-73: a phone whose disk filled after a sync could neither confirm nor send

**Found by** a reviewer of the device's store.

**How it showed.** An application collected 1.5 MB and was killed. Another program filled the disk. Every `recv` then printed the same bundles and failed, and so did `send`.

**Cause.** The mail was only in the log. Emptying that needs the room for the file to grow, which nothing held, and which was more than the reserve.

**Fix.** Before a commit, the file takes that room with `fallocate`, and keeps its length. Where that fails, and outside Linux and Android, the log is copied into the file straight after the commit.

**Not chosen.** A checkpoint after each such commit costs two more syncs, and a kill can come before it. A larger reserve is given up only once the disk is full, so SQLite's own checkpoints could not use it.

**Test.** `test_a_full_phone_still_empties_its_inbox`. No test has a file system without `fallocate`.

**Cost.** A `stat` for each commit, and a `fallocate` for each 64 KiB or more that the store grows by.
