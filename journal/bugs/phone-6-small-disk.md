# On a small disk, a bundle that fitted never arrived

**Found by** an independent tester of the clients.

**How it showed.** A photo of 4.5 MB never reached a phone with 12 MB that synced on a budget. And when a sender cancelled a photo that was too large, neither the notice nor the next order came while the link lasted.

**Cause.** Each link wanted room for the whole body besides the part that was saved, and dropped that part when there was none. A refused edge was asked for again only when there was room for the old size, and relays told nobody of a cancellation.

**Fix.** The saved part counts. It is dropped only if neither confirming nor emptying the log can help, and a body that is begun keeps its room against others. A relay starts an edge again when something on it is cancelled, and the device takes the shrunk size. News of an edge's grant does the same for an order.

**Tests.** `progress::a_body_needs_no_room_for_the_part_that_has_come`, `an_edge_flows_again_once_the_bundle_that_did_not_fit_has_shrunk`, and the seeded `budgets::` test.

**Wrong first.** I took the relay to send a cancelled bundle's header by itself, and mended only the device. The tester's script still failed. And my first version no longer emptied the log after a refusal, so a short bundle behind a photo could wait until that was confirmed. The scene's control showed it on a loaded machine.

**Cost.** A cancellation makes a collecting recipient get that edge's unsigned bundles again.
