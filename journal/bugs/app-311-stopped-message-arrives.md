# app-311: a message that the app calls stopped still arrives (open)

**Found by** an independent tester of the clients. Rank 2.

**How it shows.** With no signal, "Stop sending" says "Stopped. Checking whether it arrived", and counts nothing as unsent. The recipient collects the message and its file afterwards. On a suspended phone the stop turns back into "Sent" with no word, and the message arrives after the resumption.

**Cause.** `fates` in `crates/app/src/view.rs` shows a pending cancellation with the text for a copy that can go no more, and a barred one not at all.

**Test.** `test_message_that_is_called_stopped_still_arrives.py` is expected to fail.
