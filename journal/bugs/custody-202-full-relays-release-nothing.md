# Full relays released nothing after a restart

**Found by** an independent tester of the store.

**How it showed.** The disks filled under load, and the three relays were restarted. In 4 of 7 runs none of some thousand accepted bundles came, so the disks stayed full.

**Cause.** Each relay was left with a few bundles that the others had refused. A restarted relay releases no new run before a comparison, and a comparison that brought a bundle which did not fit counted for nothing.

**Fix.** That wait has one purpose: no bundle may pass an earlier one of another branch, or of an earlier phone. For that it is enough to know what is missing. So a full relay's summary says `has_no_room`, and
the peer names each missing stretch with its time of sending (`lacks.rs`). The relay hands over all that none of those is due before (`deliver/shortfall.rs`), and then says *delayed*, so the phone goes on
to the next custodian. Whoever holds an edge's earliest bundle can release it. *Caught up* and wholeness still need the bundles themselves.

If another custodian has room, the phone is sent there at once, as before.

**Dropped on paper.** Keeping the merged bundles in the reserve passes the scene, but fails as soon as they are more than the reserve, and spends what revocations need. One time for the whole mailbox, as in
`complete_before`, lets a missing bundle on one edge hold up all others, and its margin holds back the last seconds for good.

**Tests.** `relays_that_restart_full_hand_over…` and `a_full_relay_hands_over_no_branch…` in the relay, which both failed before, and the simulator's scene `full-disks`.
`test_full_relays_release_nothing_after_a_restart.py` is a race. Its set-up often failed to fill the disks. We twice guessed that the mail ran out. In fact the senders' shares stop them once
a relay has seen how few blocks are free. Taking the inodes instead filled the disks in 10 of 10 runs, but 0.5.0 then passed in 3 of 3. So the set-up stays, and the scene is skipped after three misses.
The simulator's scene at first passed without the fix too, since under a steady load one relay always had everything. With a burst in each zone, seed 11 fails without it.

**Cost.** Two optional fields between relays. A peer on 0.5.0 still sends the bundles, so the fix needs the peers upgraded. A full relay no longer fetches bundles only to drop them.

**Review.** Only read. The scene asserts what it did, but now skips where its set-up failed, so the Rust tests carry this fix.
