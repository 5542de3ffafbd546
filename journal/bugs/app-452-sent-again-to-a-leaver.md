# app-452: a mission's message went again to a leaver

**Found by** a reviewer of the fix for app-310. Rank 2.

**How it showed.** "Send to those who missed it" reached someone whose leaving was committed, before or after her tap.

**Cause.** It went by name, so relays did not know it for an order, and another mission kept the edge open.

**Fix.** `Recipients::Members` makes an order for some of a mission's members, and for no joiner. So it also comes in the mission's conversation.

**Test.** `test_message_sent_again_reaches_a_leaver.py`.

**Review.** In Chromium, sent it again to a new phone that had not joined. That member left while the app was dead, and joined afterwards. It never came, and another tap was refused.
