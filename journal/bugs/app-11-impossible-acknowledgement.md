# app-11: the app asked for an acknowledgement that nobody could give

**Found by** an independent tester of the web app.

**How it showed.** In an `announce` mission, an urgent order said "Please acknowledge" for good, with no button.

**Cause.** One flag meant both "stands out" and "can be acknowledged", and an acknowledgement needs an edge back.

**Fix.** They are two [calls](app-1-order-arrives-unseen.md). With no edge back the app says "Urgent" until she has seen the order, and asks for nothing.

**Test.** `test_announced_order_asks_for_an_impossible_acknowledgement.py`.

**Review.** Unread announced orders outlast a deletion, but did not beyond 100: [app-20](app-20-oldest-order-deleted-unseen.md).
