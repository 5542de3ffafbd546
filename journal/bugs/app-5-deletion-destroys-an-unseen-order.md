# app-5: deleting a conversation destroyed an order that she had not seen

**Found by** an independent tester of the web app.

**How it showed.** An urgent order came while the dialog waited for her answer. Its sender heard *delivered*, and nothing on the phone told of it afterwards.

**Cause.** `Forget` took whatever the conversation had by then.

**Fix.** It names the last entry that existed when the dialog opened. That alone would still destroy an order that had come below the view a moment earlier. So open urgent orders always stay, as do her messages that are
[set aside](app-4-dropped-after-a-week-offline.md). Other unread entries stay unless she ticks a box with their count, which a phone that is flooded needs.
Entries are deleted in place, since moving the survivors takes room, and she may be deleting to make some.

**Tests.** `test_deleting_a_conversation_destroys_an_order_she_never_saw.py`, and "an open order shows in other conversations and in dialogs, and outlasts a deletion" in `app/tests/attention.js`.
The older test of a full disk deleted unread messages, and now ticks the box.

**Cost.** She must acknowledge an order before she can delete it.

**Review.** The older test is as strict with the tick. An open order that 0.5.0 had stored outlasted a deletion. Found: [app-20](app-20-oldest-order-deleted-unseen.md).
