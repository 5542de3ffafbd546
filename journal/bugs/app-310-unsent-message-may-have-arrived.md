# app-310: a message that never left "may or may not have arrived"

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** The desk's phone is replaced while she is offline. She then writes it an urgent message, and locks the app before it connects. The app never sends it, and says "May or may not have arrived", with no "Not sent" anywhere. In a mission whose other members get it, there is no "Send again". A message that expired on her phone after eight days offline got the same words.

**Cause.** The lock counts as a reboot, so the copy ends as `in_doubt`. The app has no text and no call for that state, and does not set it aside as it does for [app-4](app-4-dropped-after-a-week-offline.md).

**Fix.** `in_doubt` reads "Not sent". The kind was wider: no failure of her own message called her at all. `crates/app/src/following.rs` now marks one that has failed for everyone, or ended as `in_doubt` or `recipient_replaced` for anyone. It shows on every screen, and outlasts the deleting of its conversation, until she sends it again or leaves it.
"Send again" goes to the present members who missed it. A message with files becomes a draft that names them, since the device has let them go.

A copy that expires before it was ever submitted ends as `expired` with no custodian's word, in a store that is never restored.

**Not built.** To set it aside as in app-4: that takes the whole bundle's files, which other members' copies still need. A call for every missed copy: in a large mission each message would have one.

**Tests.** `test_message_that_never_left_may_have_arrived.py` with a text, an order and a file, and `a_bundle_that_expires_before_it_has_left_needs_no_custodians_word`.

**Review.** In Chromium, a deleted message that then failed came back, and went again. Sending again while members change, lost writes and a failed file found [app-450](app-450-sent-again-hides-a-later-miss.md), [app-451](app-451-delivered-and-called-not-delivered.md), [app-452](app-452-sent-again-to-a-leaver.md) and [app-454](app-454-failed-file-has-no-call.md).
