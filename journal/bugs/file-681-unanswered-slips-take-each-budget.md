# file-681: slips that got no answer took each byte budget

**Found by** an independent reviewer of file-516's fix. Rank 2. It is older than that fix.

**How it showed.** Two zones were down. A phone on 8,000 bytes a call had read an order with 30 or 100 files. In 13 further calls it got none of the ten orders behind that, and signed for nothing. With two files it had all after five calls.

**Causes.**

- With two zones down, the verdict `no_second_zone` comes ahead of the mail. `Link::plan` took any verdict for the end of the mail, which then got credit only if nothing else had work. Slips always had.
- An answer to slips takes two zones. So each call left the same ones, and never reached the last, for which the receipt waits.

**Fix.** Mail keeps its place in the budget after `no_second_zone` and `not_whole`. A relay that has synced slips, and has heard no second zone 200 ms later, answers `are_kept_here`. The phone notes that relay, and a receipt that goes there waits for those slips no longer. A receipt for another relay still does, and so does a gateway's. Such slips are left again until two zones have them, but behind all else.

**Tried.** Slips got nothing of the mail's share while mail led. That changed nothing, since mail never led. The second half of the fix alone also brought no mail.

**Not chosen.** Taking a pong as proof that the relay has the slips. It may have dropped them, or not synced them.

**Cost.** A field in `Slips`, and a key in the record of an unkept slip. In such an outage a call on a budget may wait for mail until its timeout, though other work has used its own share.

**Tests.** `test_a_budget_brings_mail_while_two_zones_are_down`, which now also asks for the receipt, `small_budgets_get_to_the_receipt_at_a_relay_that_alone_has_the_slips`, and `a_relay_says_that_it_alone_has_a_slip_only_while_no_other_answers_and_once_its_disk_has_it`.

**Review.** On real programs with two zones down, five calls of 8,000 bytes brought six orders and the receipt for one with 60 files. After a crash of the third relay, a restored copy got all 60. **The cost is felt by senders too.** With two of six relays killed, so that the sender's own mailbox had no second zone, each call of 400,000 bytes lasted its whole 4 s, also under `not_whole`. Its file of 2 MiB was first accepted after 32 to 36 s, against 1 to 2 s before these changes, in six runs each. That this fix is the cause was only read.

Every receipt now [waits for its slips](../receipts-wait-for-slips.md).
