# restore-239: large restrictions end nodes with full disks

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 2.

**How it showed.** On full disks, 40,000 devices were suspended and resumed. At the seventh resumption the nodes exited. `status` had said `authority_disk_full`.

**Cause.** Only imported rows and renewals are checked against what is left of the reserve.

**Fix.** `Call::log` checks every entry of every request. Once a request has logged 16 KiB, it must leave 2 MiB of the reserve, or 4 MiB if it is a resumption. What is logged is taken off at once, since requests can come faster than the nodes' probes.

**Cost.** On the last 2 MiB a restriction of thousands is refused, and must be split. One that goes in parts can stop halfway, and says so.

**Tests.** The scene marked restore-239, which is heavy, and `large_restrictions_leave_a_full_disk_enough_for_one_phone`.

**Review.** A second reader only read the change, and found nothing.
