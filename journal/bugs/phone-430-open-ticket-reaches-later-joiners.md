# phone-430: a takeover gave an old order to a phone that was enrolled after it

**Found by** a reviewer of [phone-210](phone-210-order-stops-mail-in-an-outage.md), on real programs. Rank 2.

**How it showed.** A primary sent a ticket in an outage, and fixed its recipients after that. Then dee was enrolled. The standby repeated the ticket, and dee got the order, though a ticket reaches nobody who joins later.

**Cause.** Each server gave an open ticket to whoever was a member when it sent it.

**Fix.** It skips a member whose edge surely began after the ticket was made. Across a step in the time nothing is sure, so she then gets her copy.

**Test.** `an_open_ticket_reaches_nobody_whose_edge_is_surely_newer`.

Someone who joined later on an older edge still got it: [phone-432](phone-432-repeat-reaches-a-later-joiner.md).
