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
sees a receipt for a run that is not its own now says *unknown* of keyed bundles that expire no later (`a_standby_is_not_told_that_its_repeat_of_a_read_order_has_expired`).

**That left a primary whose orders were read and never signed for.** With failover, the payload key now comes from the device's secret, the idempotency key, the deadline and the payload.
A repeat is therefore the same bundle, which custodians look up by its id. The question reaches back to the last bundle that the recipient has signed for, since the first attempt may be older than
the repeat. Reading the code again also showed that a rival's receipt was missed if the standby's own for that number came first in the list.
Tests: `a_standbys_question_covers_the_primarys_attempt`, `a_standby_sees_the_primarys_receipt_behind_its_own_for_that_number`, and the scene.

**Dropped on paper.** *Unknown* for every keyed bundle, which takes the exact word from every primary. Having relays look for a second branch, which a purge or a folded header hides.

**Its cost.** A keyed bundle of a server with failover is *unknown* if a relay that served the recipient has restarted, or the recipient has had over 1,000 bundles, since the last one that it signed for on that edge.
Whoever has the server's keys, an order's key and a guess at its bytes can test the guess against the ciphertext. A repeat of what a primary on 0.3.0 sent still has another id.
