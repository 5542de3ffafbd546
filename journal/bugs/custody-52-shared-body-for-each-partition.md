# custody-52: repair fetched a shared body again for each partition

**Found by** reading the merge's code. We then measured it on the real programs.

**How it showed.** One bundle of 4 MiB waited for 32 recipients. A relay that had lost its disk fetched 129 MiB to get it back. Their mail has only two copies for as long as that takes.

**Cause.** Partitions are merged one by one, and a peer did not know which bodies the asker had got for another.

**Fix.** While its copy is not whole, a relay names in each summary the last 512 long bodies that merges have brought and that it still holds. The peer leaves their chunks out.
A peer on 0.3.0 ignores the names.

Names do nothing for merges that run at once. That was borne while those were twelve, but a restarted relay now runs up to 192, which would make 3 GiB of one order of 16 MiB.
So a peer also leaves out a body that an answer ahead in the same line brings. If that body is gone when the envelope comes, the merge is made again, as with a name.
A body of 1 MiB for twelve of thirteen partitions took 12.7 MB before, and 3.2 MB now: once from each peer, and once for the thirteenth summary, which was on its way while the answer ahead ended.

**Test.** `test_repair_does_not_fetch_a_shared_body_for_each_partition`, in which 1 MiB for 80 recipients took 81 MiB before. Also `merges_that_run_at_once_bring_it_once_from_each_peer`.

**Cost.** Up to 17 KB in each summary of a repair.
