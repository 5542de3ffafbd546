# custody-121: beside a disk that hung, a routine restart ended *caught up* for good

**Found by** an independent tester of the core.

**How it showed.** One relay's disk hung. Over a minute later another relay was restarted, and never became whole. After the third's restart every mailbox was *delayed*. Had the first been dead, both restarts would have done no harm.

**Cause.** The two others become survivors only when the third is silent at the authority. A relay whose disk hangs turns its peers away, but goes on reporting, so as to say why.

**Fix.** The zone is also vacant once both other custodians report that relay out of reach. The tester proposed to look at the disk's delay instead, which would have left the same bug for a relay that a firewall cuts from both peers and not from the authority.

**Tests.** The heavy scene `test_survivors_may_restart_beside_a_disk_that_hangs`, seen to fail without the fix, and `survivors_pair_beside_a_custodian_that_answers_only_the_authority`.

**Cost.** A cut of over 5 s between one relay and both its peers now makes new placements, as that relay's death does. Only the authority ends a vacancy. So, as a reviewer showed, if such a cut heals during an outage of the authority and another custodian then dies, sends wait for the authority, where they used to be accepted.
