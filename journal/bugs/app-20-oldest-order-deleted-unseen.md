# app-20: of over 100 open orders, the oldest stopped asking and were deleted unseen

**Found by** an independent reviewer of the web app's fixes. Rank 1.

**How it showed.** 115 urgent orders came. She deleted the conversation with "Also delete unread messages, except urgent ones", and 15 orders went, most of them unseen. Once she had acknowledged the latest 100, nothing told of an older one.

**Cause.** A conversation's row is written with each entry, so it lists only the latest 100 open orders. The signs of [app-1](app-1-order-arrives-unseen.md) and the deletion of [app-5](app-5-deletion-destroys-an-unseen-order.md) both took that list for whole.

**Fix.** An order that leaves the list gets a row of its own, and the signs draw from both. A deletion goes by each entry itself, so it also spares the orders that 0.5.0 has dropped from its list. Those get no sign again.

**Not chosen.** A list with no limit makes a backlog's cost quadratic, and in an `announce` mission it never shrinks.

**Tests.** `test_oldest_of_many_open_orders_is_deleted_unseen.py`.

**Cost.** Each view reads those rows. However many orders are open, she must acknowledge each before she can delete it.

**Review.** An older order's row goes with its acknowledgement and with its deletion. In Chromium, 230 open orders outlasted a deletion with the tick and a kill. Each got its warning when the sender was replaced.
