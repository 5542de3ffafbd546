# check-650: the rewritten scene of file-19 passed on 0.5.0

The reviewer of that rewrite found it, by running it on 0.5.0's programs and a wheel built from that release. Rank 3.

**Cause.** Its disk had shrunk from 150 to 80 MiB. On one so small, 0.5.0 too keeps its store under half of the disk.

**Fix.** The disk has 150 MiB again, and there are nine files of 17 MiB, which exceed it. On 0.5.0 the store now reaches 103 MiB, and the scene fails.
