# custody-210: incidents on a starved host never ended (open)

**Found by** a run of the fleet. It has no script, and was not reproduced.

**One possible cause, found by reading.** A relay whose disk is backed up asks its peer to cut its answers short, with each copy that a merge brings. The peer cut those for mailboxes too, so a long body that a phone waited for began again at each try.

**Tried.** We cut only the answers for partitions. `a_relay_whose_disk_is_behind_stops_fetching_a_mailbox…` then failed: the cut is what tells a phone *busy*, so that it tries another custodian. We took it back. A cut body would have to resume instead.

**Still open.** Nothing shows that this was what the fleet met. A returning relay still runs up to 192 merges at once, though it starts none while its disk is backed up.

**A lead.** With a load of 220 on 32 cores, one `bench/one-triple cut_authority` kept phones waiting for 12.7 s, until the cut healed. Perhaps its survivors had not paired in the 12 s that they had. Its logs were not kept, and a run at a load of 90 took 2.8 s.

[Why it stays](../forced-standstills.md).
