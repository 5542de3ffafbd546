# truth-50: a standby heard *cancelled* or *expired* of an order that was read

**Found by** a reviewer of the fix for truth-2.

**How it showed.** The primary's keyed order was read, and the standby repeated it. Cancelling the repeat answered *cancelled* if the recipient had signed for a bundle of the standby, and had
had 1,200 bundles or seen its relay crash. After `device replace` it answered *cancelled* too, and the repeat ended as *expired* if left alone.

**Cause.** The question to the custodians reached back only to the last bundle that the recipient had signed for. What was older was left to the primary's receipt, which turned *expired* into *unknown* but had no
say in a cancellation. And only the new phone's custodians were asked.

**Fix.** Once a rival's receipt is known, the question covers all 30 days, and an answer to a shorter one does not count. A keyed copy for a name whose phone was replaced in those days is marked in the store, and
ends as *unknown* in the place of any word that says it was never had (`outbox/repeats.rs`).

**Tests.** `a_standby_that_has_seen_the_primarys_receipt_has_all_the_time_vouched_for_when_it_cancels`, `a_new_phones_custodians_do_not_vouch_for_an_order_that_the_old_phone_may_have_read`, and two scenes.

**Cost.** No copy knows that it is the primary. So with failover, for up to 30 days after a recipient's replacement, her keyed bundles end as *unknown* in the place of *expired*, and cancelling one blocks it but answers *maybe*.
Asking the old phone's custodians as well would keep the exact word. That needs two answers for one copy, and was not tried.
