# app-380: a burst scrolled an announced urgent order away as read

**Found by** an independent tester of the clients, as a lead.

**How it showed.** With the conversation open, ten plain messages pushed an urgent order off the screen, and nothing called her to it.

**Cause.** An order that she cannot acknowledge calls her only until it has shown, and the conversation follows past what is read.

**Fix.** The conversation does not follow past such an order until she has touched the screen. Later messages stay unread below it.

**Not built.** A least time on the screen would only have needed a slower burst.

**Test.** `test_burst_scrolls_an_announced_order_away.py`.

**Review.** Read, and its scene played.
