# truth-664: a restored phone's undated order was marked `late` for no cause

It is what [phone-660](phone-660-passed-order-comes-unmarked.md) gave back of [truth-553](truth-553-undated-order-is-late.md). **Found by** that fix's author. Rank 3.

**How it showed.** A restored phone queued an order between two reboots. If the grant was signed anew before it left, or it left in an outage, it was marked `late` though it was the newest.

**Cause.** A grant does not say whether either end has left the mission since an earlier edition. An original may then have let later mail pass the order.

**Fix.** That of [phone-666](phone-666-backup-sends-a-passed-order.md). Such an order leaves only if the custodians keep no mark of a passing, so its arrival counts again.

**Test.** `a_new_edition_of_a_members_grant_makes_no_undated_order_late`.

**Review.** Read only. The order leaves unmarked under just the conditions in which it has sought the mark, or needs none.
