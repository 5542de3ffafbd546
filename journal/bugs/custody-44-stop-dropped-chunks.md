# custody-44: a clean stop dropped the end of an upload

**Found by** CI on a loaded machine, where `test_a_restarted_relay_keeps_a_partial_upload` failed once.

**How it showed.** A phone on a byte budget paid again for chunks that had reached the relay. In eight runs with a restart, a body of 1,000,000 bytes took from 1,055,375 to 1,433,911.

**Cause.** Nobody waits for a chunk, so the store writes it up to 100 ms later. A relay that was told to stop left as soon as the leader had its lease, and dropped what was unwritten.
Nothing that was accepted was at risk.

**Fix.** A stopping relay commits all that it has kept, and waits for that. The same eight runs took from 1,006,001 to 1,006,005 bytes.

**Test.** `admission::a_relay_that_is_stopped_first_saves_the_chunks_that_have_just_come`.

**Cost.** A stop takes one more commit. It still waits no longer than a second, so a disk that stalls for longer drops the chunks, as a crash does.
