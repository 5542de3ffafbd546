# app-311: a message that the app calls stopped still arrives

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** With no signal, "Stop sending" says "Stopped. Checking whether it arrived", and counts nothing as unsent. The recipient collects the message and its file afterwards. On a suspended phone the stop turns back into "Sent" with no word, and the message arrives after the resumption.

**Cause.** `fates` in `crates/app/src/view.rs` shows a pending cancellation with the text for a copy that can go no more, and a barred one not at all.

**Fix.** A pending stop reads "Asked to stop, but it may still arrive", and a refused one says so. Both show on every screen. "Stopped" is left for what relays have blocked. The history remembers her stop, and asks again whenever the phone has caught up, as after a resumption.

**Limit.** A recipient that is connected at the resumption can collect the message before the stop is made again. [That cannot be helped, and she is told](../app-says-who-has-it.md#a-stop-that-loses).

**Tests.** `test_message_that_is_called_stopped_still_arrives.py`, offline and suspended. A test in `app/tests/files.js` had demanded "Stopped" while offline, and now demands the new words.

**Review.** In Chromium, stopped a file whose text had arrived, with signal and without. The words were true, and the file never came.
