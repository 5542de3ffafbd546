# permit-533: a refused change spent a full disk's reserve

**Found by** a reviewer's reading, and shown in the logic rig.

**How it showed.** A large leaving is refused, since a node's disk is too full. Each try still logged [its plan](permit-212-repeat-of-a-pending-change.md), and an entry to clear that, out of the reserve that is kept for revocations.

**Cause.** Plans went into the log ahead of the check for room.

**Fix.** While a node's disk is full, a plan stays in the leader's memory.

**Not chosen.** To count it against the request. A plan could then be what gets a small revocation refused.

**Test.** `a_change_that_a_full_disk_refuses_spends_none_of_its_reserve`, which failed without the fix.

**Cost.** On a full disk, a repeat under a new leader counts only what is left, and may need a new preview.

**Review.** A reviewer only read the fix.
