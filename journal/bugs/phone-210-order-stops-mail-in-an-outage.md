# phone-210: an order stopped its sender's mail while the authority was out

**Found by** an independent tester who checked histories against the promises.

**How it showed.** With the authority down, an order stayed on the phone, and so did an urgent bundle behind it. Since the fix of [truth-208](truth-208-ticket-leaves-members-out.md), no ticket for a mission could be made either.

**Cause.** Only a relay with a fresh lease could fix an order's recipients, and all later mail waited for that.

**Fix.** Once a stale relay has answered and the others have had a second, the copies go to the members that it knows, and later mail follows. The order keeps its body and its files until a fresh relay has answered, and joiners then get theirs.
Orders hold later mail back again as soon as that link ends or turns fresh.
A ticket from a stale relay's directory is *open*, and each server that sends it treats it the same way. A standby that cancels it takes it back from joiners too.

**What cannot be had.** Say that a later bundle for cy leaves in the outage, and cy then turns out to be a member. To hold that bundle breaks P4, and to send the order behind it breaks P5. Her copy ends as `in_doubt`, and the history checker takes that as a cause. A ticket's copy goes, since recipients mark it `late`.
To keep a position free for the order would make every such bundle wait for the sender's next contact.

**Tests.** `test_order_in_an_authority_outage_stops_its_senders_mail.py`, and the rules in `outages.rs`.

**What failed.** A flag at a ticket's end let a ticket that was cut short pass for whole, so open ones begin with `ticket2`. And the header of a later bundle that had expired counted as overtaking, with no outage. Seed 3600001941 showed that.

**Cost.** In an outage, a link's first order waits about a second. Release 0.5.0 refuses an open ticket. A standby that repeats one gives it to whoever has joined by then.

**Review.** On real programs, an order that `recv` alone handed in during an outage arrived. A takeover showed [phone-430](phone-430-open-ticket-reaches-later-joiners.md), and a leaving [phone-431](phone-431-order-for-a-leaver-stops-his-mail.md). Stale relays block no cancelled bundle, by name or to a mission, and the answer rightly stays `pending`. The checker now allows a joiner's `in_doubt` only if a stale relay greeted the sender after the order, and the later bundle was for her before the order was.
