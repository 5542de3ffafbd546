# restore-220: a passing error at a node's start erases its log

**Found by** an independent tester. Rank 2.

**How it showed.** One `open` of the log failed with `ENFILE`. The node wrote an empty log over it, and from then on needed both others. With a zone down there was no leader.

**Cause.** `storage::open` took nearly every error for damage. The readers of a file's heading and of a snapshot's blocks also turned the system's errors into damage, and a failed look for a backup counted as there being none.

**Fix.** `read_or_damaged` alone judges a failed read. Damage is a missing file, bytes that fail their checks, or `EIO` three times, a second apart. The log is then kept in `set-aside/`. At any other error the node exits, and changes nothing.

**Tests.** The scene marked restore-220, and `only_what_lasts_and_is_of_the_file_counts_as_damage`.

**Review.** A second reader damaged a follower's log, snapshot or `held-up` in eight ways. It exited at none.
