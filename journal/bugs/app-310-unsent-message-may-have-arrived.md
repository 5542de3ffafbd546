# app-310: a message that never left "may or may not have arrived" (open)

**Found by** an independent tester of the clients. Rank 2.

**How it shows.** The desk's phone is replaced while she is offline. She then writes it an urgent message, and locks the app before it connects. The app never sends it, and says "May or may not have arrived", with no "Not sent" anywhere. In a mission whose other members get it, there is no "Send again". A message that expired on her phone after eight days offline got the same words.

**Cause.** The lock counts as a reboot, so the copy ends as `in_doubt`. The app has no text and no call for that state, and does not set it aside as it does for [app-4](app-4-dropped-after-a-week-offline.md).

**Test.** `test_message_that_never_left_may_have_arrived.py` is expected to fail.
