# A bundle that expired behind a closed edge stayed queued

**Found by** an independent tester, in the record of a cluster under load.

**How it showed.** The recipient had left the mission, or the edge was suspended or had lapsed, and the sender did not know yet. Its bundle expired, and no outcome ever came.

**Cause.** The copy had a position, and such a copy ended only after a relay had accepted its header. A closed edge accepts nothing.

**Fix.** The search for expired copies takes in unaccepted positions, and asks the custodians about them like any others. The header stays in line, so the edge has no gap if it opens again
(`outbox/headers.rs`). `outbox` and `status().queued` leave such headers out. If the recipient had in fact signed for the bundle, the custodians send that receipt in the place of an answer,
and the device used to ignore it until the position was accepted. It now tells *delivered*.

**Tests.** `what_expires_behind_a_closed_edge_ends…` and `a_receipt_ends_what_was_read_though_its_acceptance_was_never_heard`.

**Cost.** None measured. A store from 0.3.0 has its outbox searched once, so that what is stuck there ends too.
