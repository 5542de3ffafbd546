# app-450: a message that was sent again hid a later miss

**Found by** a reviewer of the fix for app-310. Rank 2.

**How it showed.** She sent a mission's message again to a replaced phone. When a second member's phone was replaced, nothing called her, and no button sent it.

**Cause.** "Sent again" was noted for the whole message.

**Fix.** It is noted for each recipient.

**Test.** `test_message_sent_again_hides_a_later_miss.py`.

**Review.** In Chromium, sent an urgent message again to a new phone that had not joined, which was replaced once more, and then to a second member's. Each miss called her, and the second repeat reached only that member. A call can be hidden: [app-732](app-732-open-order-hides-a-failure.md).
