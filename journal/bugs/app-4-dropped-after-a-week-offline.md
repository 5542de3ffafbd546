# app-4: a message that was written after a week offline was dropped

**Found by** an independent tester of the web app.

A reviewer of the promises had also noticed that [truth-9](truth-9-valid-copy-dropped.md) was closed by changing a word, and its test with it.

**How it showed.** After 8 days with no signal she wrote a message and closed the app. At the next start it ended as "May or may not have arrived", though it had never left.

**Cause.** No monotonic clock of a browser outlasts a start or a sleep. So the device counted the validity from the last contact, found it over, and sent only the header.

**Fix.** With `Config::sets_aside`, a bundle that has less than a sixteenth of its validity left by that count gets no position and no header, and its files stay in the store. Later mail passes it.
The app says "Not sent" on every screen. One tap queues it anew, with its urgency, quote and files, and she can also delete it. If she has deleted its conversation meanwhile, [it comes back](app-23-deleted-while-it-waited.md).

**What I built first, and took out.** I let the wall clock date the bundle if it had kept pace with the network from the contact before to the contact after, less two days for safety. Its logic tests passed. Two things ended it.

- A clock that is set more than two days ahead and back again passes that check, and the message then goes out past its validity. The promise is that no phone's wall clock lengthens one.
- I had assumed that the scene moved the browser's clock with the network's. It does not. So to that phone the message could as well be 8 days old, and no safe design sends it unasked.

**Not built.** To hold the bundle in its line would stop an urgent message behind a question. To keep messages in the app until the time is known would give each the date of its sending, and send it across a revocation and a new grant.

**Tests.** `test_message_of_unknown_age_waits_for_her_word.py`, and `whatever_the_wall_clock_says_a_bundle_goes_within_its_validity_or_is_kept`.
`test_message_written_after_a_week_offline_is_never_sent.py` demanded an arrival with no tap. It now demands the words, the tap and then the arrival. Its control still has no tap.

**Cost.** A tap for each such message. After fewer days offline it goes unasked, with as many days less to wait for its recipient. "Not sent" [waits for the custodians' word](../app-says-who-has-it.md#not-delivered-needs-the-custodians-word).

The command and the bindings [call such a bundle `in_doubt`](truth-9-valid-copy-dropped.md), once the custodians have shown that no original has sent it.

**Review.** The changed scene is right: that phone cannot bound the age, and the scene demands the words, one tap and the arrival. After 163 and 192 hours these held: an acknowledgement, "Do not send it", a double tap, and an order to a mission with a newcomer and a member who had not joined. So did a message that 0.5.0 had queued. A deleted conversation broke it: [app-23](app-23-deleted-while-it-waited.md).
