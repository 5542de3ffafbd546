# custody-61: a mission's waiting orders fitted on no disk

**Found by** an independent tester of the core.

**How it showed.** Eight orders of 15 MiB waited for 40 members, on disks of 4 GiB. A dead relay was never replaced. A drain never ended, and `status` said that all was well.

**Cause.** A partition's size counted a shared body once for each envelope, which made 5 GB of 120 MiB. The planner passes over a relay on which a partition does not fit, and told nobody.

**Fix.** A partition counts a body once, and so does a relay's `bundle_bytes`. An edge still counts it in full, since its quota is about what one recipient has to fetch.
The planner believes no partition to be larger than all that its relay holds, which bounds the figure of an earlier release. It also lists what has to move and fits nowhere, and `status` says `no_room`.

**Tests.** `a_partition_counts_a_body_once_for_all_its_recipients`, `all_is_not_well_while_a_drain_waits_for_room`, and two scenes in `test_repair.py`.

**Cost.** One map entry for each shared body and partition. The planner does not know that a receiver has a body already for another partition, so it may ask for up to twice the room.
