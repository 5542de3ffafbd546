# After a rollback of the authority and one relay, a read bundle was *never handed*

**Found by** reading the journal's admitted limits, and shown by an independent tester.

**How it showed.** Two relays were down, and the third delivered under a clearance in the authority's log. Those four machines went back to disk snapshots. The report then vouched for *never handed*, and the sender heard `withheld` or `cancelled`.

**Cause.** After an outage of the nodes, a relay cleared itself by showing a checkpoint no later than the log's. It took that from its disk, which the rollback had reset too.

**Fix.** Only a relay that has run through the outage clears itself, by what it has in memory.

**What was tried.** Asking the other custodians does not help: if they stopped or were cut off when the snapshots were taken, they show exactly what they would after a power cut.

**Test.** `only_a_relay_that_ran_through_an_outage_leaves_no_doubt_though_it_missed_a_retirement`. It took the place of a test that demanded an exact report from a relay that had restarted.

**Cost.** It is a real one. If most nodes and one of a mailbox's custodians are down together, as in a power cut, what was queued until a minute afterwards is *unknown* in later reports, and cannot be cancelled for certain.
Lone survivors still deliver. Snapshots that include memory still fool it.

**Why no fix is possible for those** while a lone survivor delivers. If the nodes and that relay go back with their memory and their clocks, no byte anywhere differs from the run in which the phone never called:
the other two custodians were down, and the phone is the thief's. The report would have to say *unknown* whenever two custodians have been down, and rollbacks of all three would still fool it.
`nothing_is_never_handed_that_machines_released_before_they_were_rolled_back_with_their_memory` is expected to fail.

**The checker had not learnt this cost.** After real power cuts of every machine, it failed 1,206 of 3,679 reported edges for being *unknown*. It now treats a kill of `all` like a restore: only for an account that says it is in doubt, and only for an edge with mail from before the return or the minute after. That excuse has since been [taken back](restore-217-unknown-after-a-power-cut.md).
