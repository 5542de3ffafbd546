# truth-100: an order that was cancelled too late reached a joiner from a backup

**Found by** reading `cancel`, and then shown on the real programs.

**How it showed.** A backup held an order that had not left yet. The phone sent it, its only recipient read it, and `cancel` said `too_late`. Then cy joined, the backup was restored, and cy got the order.

**Cause.** `cancel` stored the order's mark for joiners, but had every answer at once. The command ended before the mark had left.

**Fix.** While the mark is not kept, an order that all have signed for is `pending`, as it already was if anyone had not.

**Test.** The scene `test_an_order_that_is_cancelled_too_late_does_not_reach_a_joiner_from_a_backup`.

**Cost.** Such a cancellation takes one exchange with the sender's custodians. Offline it answers `pending`, and the order's outcomes still say *delivered*.
