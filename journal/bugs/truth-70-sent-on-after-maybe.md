# truth-70: after *maybe*, a relay's socket went on sending the bundle

**Found by** an independent tester of the core.

**How it showed.** A connected phone lost its signal. An order was sent and cancelled: *maybe*. The signal returned, the socket sent the order again, and the application got it.

**Cause.** A cancellation only wrote a note, which stops later handovers. The fence asked the gate, and that knows edges and no single bundles.

**Fix.** The fence remembers which bundle each write is of. A relay that learns of a cancellation, by any way, resets the recipient's links that still hold the bundle, before its statement leaves.
A replaced custodian hears of no cancellation, so it resets the links that hold bundles of a partition as soon as it loses that.

**Tests.** `a_cancelled_bundle_is_taken_back_from_a_socket_that_still_holds_it`, and a scene in `test_late_orders.py`.

**Cost.** 16 bytes for each write that a socket may hold, and a reconnection for such a phone.
