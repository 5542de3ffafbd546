# truth-715: a standby calls an order *accepted* that its primary has had blocked (open)

**Found by** an independent tester of clients' histories. The load showed it for a standby and for a restored phone.

**How it showed.** The primary sends a ticket while a member is out, and hears `not_member`. It dies before its application has recorded that. The member returns, and the standby repeats the ticket. It hears `accepted`. He gets a `not_member` notice, and never the order.

**Cause.** Not traced. The primary's block stands for good. [truth-206](truth-206-standbys-repeats.md) made a repeat that meets a cancellation `unknown`, and a block for a leaving does not do that.

**Open.** No fix has been tried.

**Test.** `test_standby_calls_a_blocked_order_accepted.py` is expected to fail.
