# custody-712: a standby's repeat destroys an accepted order (open)

**Found by** an independent tester of clients' histories.

**How it showed.** A primary's order is accepted for ben, who is offline. He leaves the mission or drops off the roster, which only holds it. A standby takes over, and sends from the ticket as the manual says. It hears `not_member`. Ben returns, and gets a notice in place of the order. With no takeover, he gets the order.
The same happens to every member's copy if the sender itself is out of the mission for a while, or has stopped leading a filled mission. In that last case the notice says `cancelled`, as in [truth-710](truth-710-former-leads-order-is-called-cancelled.md). A restored backup that had the order queued does it too, with its files, and so to a leaver's last report that `quarantine release` would have delivered.

**Cause.** Before it says `not_member`, a sender has the custodians block the bundle, so that the word is true (`takes_back` in `outbox/fate/vouching.rs`). They block it also if another copy of the sender has had it accepted. A suspension, `--talk none` and a demotion in a mission with named members leave the repeat `queued`, and lose nothing.

**Open.** No fix has been tried.

**Tests.** Both scenes of `test_takeover_destroys_a_held_order.py` are expected to fail.
