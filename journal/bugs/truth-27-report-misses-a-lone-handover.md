# truth-27: a report leaves out what only a lost relay had handed over

**Found by** a reader of the journal, where it stood as a limit. We then showed it on the real programs.

**How it showed.** Two custodians hang. The third hands a new bundle to a connected phone, and loses its disk. The other two are killed before they have read their copies.
The phone has read three bundles, and the report counts two. Their sender never heard *accepted* of the third.

**Cause.** In the middle of a run, a relay handed a bundle over before a second zone has it. Its clearance shows that it could have, but not how many.

**First answer.** The report said [*at least*](../doubt.md). Nearly every report did, so that told little.

**Fix.** The custodian that a sender reaches hands a bundle over only once a peer has signalled it, or has sent a copy of it. Its own fsync is not waited for. A request to be caught up waits too, and is not told *delayed* for that.
If no signal can come, because the links have ended, the bundle may still have been accepted elsewhere. It then waits for a conclusive comparison, as a new run does. So hung peers hold it back for as long as they hang.

**Also weighed.** Waiting only for as long as the links last moves the loss five seconds on. To have the other two custodians wait as well takes a new frame, and a second crossing of the zones for each delivery.

**What is left: restore-545.** A relay also hands over a bundle that one peer has copied to it, at once. If that peer dies before its own write, and this relay loses its disk before anyone has merged from it, no disk has a trace. So too after a restart, which forgets what was waiting, and just after a comparison. Each takes a lost disk and a second fault within moments of the handover. The report then says *at least*, and sets `doubt_until`.

**Cost.** For a phone that is collecting at the custodian which its sender reached, each bundle comes later by a round trip to the nearest other zone and an fsync there. That was not measured. A backlog is not slowed.

**A wrong guess.** With the two custodians killed first, the bundle was not handed over within 10 s.

**Tests.** `a_bundle_is_handed_over_only_once_a_peer_has_it`, `a_bundle_whose_signals_are_lost_is_handed_over_once_the_peers_are_back`, and the scene marked truth-27. The scene's phone no longer gets the third bundle, so the report is held to what it did get. `a_bundle_that_only_a_lost_relay_had_and_handed_over_is_not_cleared` had asserted the early handover as its set-up, and now rolls the peers' copies back instead.
`a_copy_is_handed_over_only_once_another_disk_has_it` is expected to fail, for restore-545.

**Review.** Live mail was timed on the real programs, from a sender's call to a recipient's event, both at one custodian: 140 bundles, 50 ms apart. Each figure is a median of one run, in debug builds side by side, at a load of 80 to 110. All bundles came in every run.

| ms | before | after |
| --- | --- | --- |
| No fault | 60 | 60 |
| One peer dead; frozen; its syncs take 5 s; its disk is full | 60; 63; 53; 61 | 60; 59; 59; 63 |
| Both peers on 0.5.0 | 66 | 75 |
| All links between zones cut for 0.3 s in every 1.8 | 72 | 72 |
| Both peers dead for 3 s or more | 2,551 | 2,598 |
| 20 ms each way between zones | 60 | 111 |
| Both peers' syncs take 0.5 s | 76 | 829 |

So nobody waits for the slowest zone, but live mail waits for the second fastest. The scene is as strict as the three that it replaces. The relay's test was not: it had come to restart all three relays, so no peer with an unbroken tenure testified. It now has that case again.
