# restore-239: large restrictions end nodes with full disks

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 2.

**How it showed.** On full disks, 40,000 devices were suspended and resumed. At the seventh resumption the nodes exited. `status` had said `authority_disk_full`.

**Cause.** Only imported rows and renewals are checked against what is left of the reserve.

**Open.** No fix was tried. Resumptions only give, and could be refused like imports.

**Tests.** The scene marked restore-239, which is heavy, and expected to fail.
