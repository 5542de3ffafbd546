# app-312: a failed acknowledgement leaves no sign

**Found by** an independent tester of the clients. Rank 3.

**How it showed.** Her acknowledgement expires on her phone, or its recipient's phone is replaced while it waits. The order's button comes back, but no other screen says so.

**Cause.** `note_own_ack` takes the order off the open ones at the tap, and nothing puts it back.

**Fix.** An acknowledgement that ends without being delivered puts its order back among the open ones. A late receipt takes it off again.

**Test.** `test_failed_acknowledgement_leaves_no_sign.py`.

**Review.** In Chromium, an acknowledgement for a phone that was replaced meanwhile called her again.
