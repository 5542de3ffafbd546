# phone-431: in an outage, an order for a leaver stops other mail for him

**Found by** a reviewer of [phone-210](phone-210-order-stops-mail-in-an-outage.md), by reading, and repeated on real programs. Rank 2. It is open.

**How it showed.** A phone queues an order, and then a bundle for bob by name. A stale relay tells it that bob has left the mission, though his edge is open. The bundle stays on the phone until a fresh relay answers, against P4. Without the order it is accepted.

**Cause.** The order's copy is first in bob's line. It ends as `not_member` only once custodians have vouched that no backup's original sent it, and stale ones vouch for nothing.

**Why it is open.** Two fixes were weighed, and neither was built. To send the copy would give a known leaver the order if he returned. To end it as `unknown` would be a vaguer answer. It needs a copy that gives up its position now and gets its word later.

**Test.** `an_order_for_one_who_has_left_stops_no_other_mail_for_him` is expected to fail.
