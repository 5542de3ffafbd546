# phone-666: a backup can send an order behind the mail that has passed it

**Open.** It came with the fix of [phone-431](phone-431-order-for-a-leaver-stops-his-mail.md), which added it to the promises as a case of `late`. Rank 3.

**How it shows.** In an outage, mail passes an order for someone who has left the mission. The phone is lost before it reaches a fresh relay, he returns, and a backup sends the order. It is marked `late`.

**Why the case stays for now.** Without the passing, an order stops all other mail for him, against P4. And a backup already gave its order, marked, to anyone who had joined since.

**It is not needed in principle.** Custodians keep marks without a lease. The original could keep one before anything passes, and each copy could seek it unless a fresh relay shows the grant's old edition. That is not built. Every order in an outage would then wait for a poll of its sender's custodians for each member, which needs its own test against P4.

**Test.** `no_backup_sends_an_order_behind_what_has_passed_it` is expected to fail.
