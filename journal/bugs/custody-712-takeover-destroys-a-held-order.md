# custody-712: a standby's repeat destroys an accepted order

**Found by** an independent tester of clients' histories.

**How it showed.** A primary's order is accepted for ben, who is offline. He leaves the mission or drops off the roster, which only holds it. A standby takes over, and sends from the ticket as the manual says. It hears `not_member`. Ben returns, and gets a notice in place of the order. With no takeover, he gets the order.
The same happens to every member's copy if the sender itself is out of the mission for a while, or has stopped leading a filled mission. In that last case the notice says `cancelled`, as in [truth-710](truth-710-former-leads-order-is-called-cancelled.md). A restored backup that had the order queued does it too, with its files, and so to a leaver's last report that `quarantine release` would have delivered.

**Cause.** Before it says `not_member`, a sender has the custodians block the bundle, so that the word is true (`takes_back` in `outbox/fate/vouching.rs`). They block it also if another copy of the sender has had it accepted. A suspension, `--talk none` and a demotion in a mission with named members leave the repeat `queued`, and lose nothing.

**Fix.** Before such a block, the custodians search the edge's queue for the bundle. It is blocked once two whole ones lack it, since what is accepted is in two zones. If one has it, nothing is blocked, and the standby hears *unknown*, as of any order that its primary has sent. The relays do this, so it holds for senders on 0.5.0 too. A cancellation is not searched for.

Only a record has its bundle's id. So a search reads the records whose expiry fits, or all if the sender's copies may have dated the bundle otherwise.

**Dropped on paper.**

- To have the repeat wait while its edge is held. No process knows whether it is a backup's, so every phone's order for a leaver would stay `queued`. And a former lead's edge is not held.
- To say *unknown* with no question. Every ordinary sender would lose the word `not_member`.
- To have each custodian spare what it holds. One that has missed the order would block it, and blocks spread with every merge.
- To go by the times alone, which are in memory. Orders that one sender queues in one second share them.

**Cost.** One more round trip between custodians before `not_member`. The word is *unknown*, and nothing is blocked, if the edge has over 16,384 bundles waiting or over 256 that fit, if two custodians are away, or if both peers run 0.5.0. A custodian on 0.5.0 that is asked still blocks the order.

**Tests.** Both scenes of `test_takeover_destroys_a_held_order.py`, which failed before. `a_leaving_takes_back_no_bundle_that_another_copy_has_had_accepted` and the two after it. Two older tests played a cancellation by id without `is_cancellation`, which every sender since 0.4.0 sets. Their requests now have it.

**Review.** On real programs, a standby's repeat kept the order with a relay down, paused or on 0.5.0, after a crash of all relays, with a sender on 0.5.0, and with a released quarantine. With two relays on 0.5.0 it was destroyed, as the cost says. All 1,210 copies for 121 members ended as `not_member`. A backup still lost the order: [custody-830](custody-830-repeats-header-hides-an-accepted-order.md). The first two relay tests fail without the search, the second also if one custodian's word is enough, and the third if the times alone count. The two older tests are right to set `is_cancellation`, as 0.4.0 and 0.5.0 do.
