# A sender heard *expired* of a bundle that was read

**Found by** two independent testers: one from the journal's limits, one in the record of a cluster under load. Both checkers and the device's random histories had excuses for it.

**How it showed.** A dispatch server read a report and died before it signed. Its standby took the notice after the expiry, and the sender's true *unknown* became *expired*.
A restored phone did the same, also with *not a member*.

**Cause.** `outbox/judge.rs` took a receipt's skip for proof. Its signer knows only what its own copy of the store has had.

**Fix.** A skip is now a stored *claim* (`outbox/claims.rs`). The sender asks the custodians, as for a cancellation, and tells the claim only if they vouch for it.
They used to say nothing about any position that a receipt covered. The question also takes an unexpired order back, or a return to the mission could still bring it to a restored phone.

Asking was not enough for the exact word. Custodians doubted every bundle an hour after its expiry, and every bundle older than the last 1,000 handovers, so a sender that was away for a
morning would have heard only *unknown*. The first doubt was left over from before they looked a bundle up by its id. The second now yields to the sequence numbers that each boot keeps.
And two custodians now suffice for a bundle that has expired, as they did for an ended edge.

**Tests.** `custodians_word::` in the device, and `a_receipt_that_skips_a_bundle_is_checked…` in the relay. The random histories used to vouch for everything themselves. They now ask real relays,
and allow no wrong *expired*. The Python client asks too.

**Cost.** One inquiry for each skipped bundle, at 500 a second for a sender, where one receipt settled them all. The word comes a round trip later. It is *unknown* for a download
that broke off, and where a relay that could have served the bundle has restarted. `device.db` goes to format 4, since 0.3.0 would never settle a claim.

**A reviewer then found** that a standby still heard *expired* of its repeat of an order that had been read: custodians vouch for a bundle, and the repeat is another one. A device that
sees a receipt for a run that is not its own now says *unknown* of keyed bundles that expire no later (`a_standby_is_not_told_that_its_repeat_of_a_read_order_has_expired`). That leaves a
primary whose orders were read and never signed for. To say *unknown* of every keyed bundle would close it, and take the exact word from every primary.

**Still open,** from the same review: each stopped order's claim is a fence, so those past the edge's 1,000th end as *unknown*. A custodian that holds the receipt should need no fence.
