# custody-52: repair fetched a shared body again for each partition

**Found by** reading the merge's code. We then measured it on the real programs.

**How it showed.** One bundle of 4 MiB waited for 32 recipients. A relay that had lost its disk fetched 129 MiB to get it back. Their mail has only two copies for as long as that takes.

**Cause.** Partitions are merged one by one, and a peer did not know which bodies the asker had got for another.

**Fix.** While its copy is not whole, a relay names in each summary the last 512 long bodies that merges have brought and that it still holds. The peer leaves their chunks out.
The first twelve merges run at once, so a body can still come twelve times. A peer on 0.3.0 ignores the names.

**Test.** `test_repair_does_not_fetch_a_shared_body_for_each_partition`, in which 1 MiB for 80 recipients took 81 MiB before.

**Cost.** Up to 17 KB in each summary of a repair.
