# truth-715: a standby calls an order *accepted* that its primary has had blocked

**Found by** an independent tester of clients' histories. The load showed it for a standby and for a restored phone.

**How it showed.** The primary sends a ticket while a member is out, and hears `not_member`. It dies before its application has recorded that. The member returns, and the standby repeats the ticket. It hears `accepted`. He gets a `not_member` notice, and never the order.

**Cause.** The primary's block stands for good. [truth-206](truth-206-standbys-repeats.md) made a repeat that meets a cancellation `unknown`, and a block for a leaving does not do that.

**Fix.** A custodian tells of every block that a submission meets, and the sender then says *unknown* in place of *accepted*.

**Dropped on paper.** Telling of it as of a cancellation. The sender would then cancel the order itself, and both ends would hear *cancelled*.

**Cost.** None. A sender on 0.5.0 does not read the new field, and still says *accepted*.

**Test.** `test_standby_calls_a_blocked_order_accepted.py`, which failed before.

**Review.** On real programs, a backup repeated a blocked order after a demotion, a roster, and a leaving of either end. It heard *unknown*, and the order never came. Its file is still called *accepted* until the member signs for the notice. A half-sent order has no block, and was called *accepted*: [truth-832](truth-832-backup-calls-a-left-out-order-accepted.md).

**Since 0.7.0.** What was left is ended by [stored grounds](../stored-grounds.md).
