# custody-1680: a relay's crash just after another's death keeps phones *delayed*, though its disk is intact (open)

**Found by** the [independent check of 0.7.0](../independent-check-0.7.md#is-p7s-exception-forced), which asked whether that exception to P7 is forced.

**How it shows.** One custodian dies. Within about 3 s a second one's process is killed, as by its dead-man timer, and starts again on the same machine and disk. Phones get all their mail, but are told *delayed* until the dead relay returns or is written off.

**Cause.** The mark in the machine's memory proves that the disk has lost nothing that this machine wrote. But the relay may have run on another machine in between, so no verdict rests on that mark (`crates/relay/src/repair/milestones.rs`).

**What would end it.** A boot whose copies count has had a lease, so the authority has heard of it. If the authority logged each relay's last boot, and the mark named the same one, the copy would be complete at its first lease.
That costs a log entry for each start, must not be trusted after a restore of the authority, and needs new rules in the model of `tests/survivors`. After a reboot of the machine there is no mark, and the wait is forced.
