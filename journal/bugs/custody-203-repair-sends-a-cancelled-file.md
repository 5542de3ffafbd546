# A returning relay sent a cancelled file for ever

**Found by** the simulator (seed 2620015796), and by an independent tester of the store.

**How it showed.** A relay came back after its partitions had moved, and sent its peers 600 to 900 MiB a second. Its drain never ended, and `status` said that all was well.

**Cause.** Three things met. A start brought freed pieces back without applying their fence. A former custodian ignored the fence that its successor sent. And an answer that says *more* is asked for again at once.

**Fix.** A start applies its notes, and a fence drops pieces whoever has the partition.

For any other cause, a merge whose answer repeats the one before, or is empty, waits 0.1 s, and twice as long each time, up to a minute (`repair/futility.rs`). From the eighth repeat `status` says
`merge_stuck`. A mailbox's comparison ends at the second. The simulator now fails a seed whose merges do not fall silent.

**Wrong turns.** The first design paused after an answer of which nothing was kept. But a relay with a hundred cancelled files gives a hundred such answers, and each is progress. Comparing the answers needs no
list of what counts as progress. The second counted answers that the asker itself had cut short, which by reading would have slowed repair on a slow disk.

**Tests.** Three in the relay's `files::`, which all failed before: `a_start_brings_no_cancelled_piece_back`, `a_relay_that_returns_with_a_cancelled_file…` and `a_merge_that_keeps_bringing_nothing…`.
On real processes, `test_cancelled_file_keeps_a_relay_from_handing_off.py` and `test_repair_loops_on_a_cancelled_file.py`.

**Cost.** A fast hash of each merged envelope and receipt.

**Review.** Its four scenes passed again on real processes. By reading, no other kind of note can pass for the fence of a file at a start, and an answer that brings papers also brings records, so it does not count as empty.
