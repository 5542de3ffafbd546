# custody-122: a long upload made a relay hang up on its healthy peers every 30 s

**Found by** an independent tester of the core.

**How it showed.** On links of 250 KB/s between zones, a bundle of 15 MiB was uploaded about twice, and the log said "a peer leaves a merge unanswered".

**Cause.** A routine summary waited behind the relay's own chunks, and its 30 s counted from when it was queued. The test of custody-65 ends before routine merges begin.

**Fix.** While the peer takes chunks, a merge has five minutes. Without that bound, steady uploads would hide a peer that answers no merge.

**Test.** The heavy scene `test_nor_on_slower_links_once_routine_merges_have_begun`, seen to fail without the fix. It has no quick test in CI.

**Cost.** A peer that takes chunks and answers no merge is left after five minutes, and not after 30 s.
