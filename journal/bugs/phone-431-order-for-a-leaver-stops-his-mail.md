# phone-431: in an outage, an order for a leaver stops other mail for him

**Found by** a reviewer of [phone-210](phone-210-order-stops-mail-in-an-outage.md), by reading, and repeated on real programs. Rank 2.

**How it showed.** A phone queues an order, and then a bundle for bob by name. A stale relay tells it that bob has left the mission, though his edge is open. The bundle stays on the phone until a fresh relay answers, against P4. Without the order it is accepted.

**Cause.** The order's copy is first in bob's line. It ends as `not_member` only once custodians have vouched that no backup's original sent it, and stale ones vouch for nothing.

**Fix.** While only a stale relay serves, a copy that is not to go lets later ones pass it in its line, and gets its word from a fresh relay. One that has been passed never takes a position: it ends as `not_member`, or as `in_doubt` if he has returned, and custodians block it. One that nothing has passed still goes to a member who has returned. A ticket goes in either case, marked `late`.
The same mistake held a new phone's mail behind a copy for the phone that it had replaced.

**Not built.** To send the copy would give a known leaver the order if he returned. To end it as `unknown` would be a vaguer answer. To take it out of its line would hide it from the outbox's list and from a revocation.

**Tests.** `an_order_for_one_who_has_left_stops_no_other_mail_for_him`, `an_order_that_later_mail_has_passed_never_follows_it` and `mail_for_a_replaced_phone_stops_none_for_the_new_one`.

**Cost.** In an outage, each new bundle for such a name has its whole line decided again.

**Review.** Played on real programs with a backup and a leaver who returns. That showed [phone-660](phone-660-passed-order-comes-unmarked.md), and the new case of `late` is [phone-666](phone-666-backup-sends-a-passed-order.md). The history checker excused `in_doubt` after any past absence. It now does so only if the sender had not heard of the return.
