# phone-660: a backup's order came unmarked behind the mail that had passed it

**Found by** the reviewer of [phone-431](phone-431-order-for-a-leaver-stops-his-mail.md) and [truth-553](truth-553-undated-order-is-late.md), by reading, and repeated on real programs. Rank 2. No release had it.

**How it showed.** A phone reboots, queues "attack" as an order, and is backed up. In an outage a stale relay says that ben has left, and "hold" passes the order. Ben returns, and the backup is restored. He gets "hold" and then "attack", which is not marked `late`.

**Cause.** Each fix was sound alone. One let an undated order count from its arrival, since an original would have sent it ahead of all later mail. The other ended just that.

**Fix.** A bundle keeps how far the directory had come when it was queued. An order counts from its arrival only if its grant has had no edition since, and the last relay that told of members was fresh. No copy of the device can then have seen a leaving.

**Not built.** To go by the recipient's last arrival in the mission misses a sender who has left and returned.

Since [phone-666](phone-666-backup-sends-a-passed-order.md), the same two conditions decide whether an order seeks a mark, and a passed one does not come at all.

**Tests.** `no_backup_sends_an_order_behind_what_has_passed_it`, and `test_no_backup_sends_an_order_that_was_passed`.

**Cost.** Up to nine bytes for each sent bundle in the store, and [truth-664](truth-664-undated-order-under-a-new-edition.md).

**Review.** The replaced test and scene are as strict as the old ones, or stricter. Those let the order come, marked. These demand the exact list of what comes, no mark, and the sender's word.
Their controls demand that an order which nothing has passed still comes. The scene fails on the programs from before phone-666's fix, and passes with it.
