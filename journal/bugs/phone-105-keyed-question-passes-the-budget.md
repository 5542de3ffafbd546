# phone-105: with failover on, a question about a keyed bundle brings all later receipts (open)

Ended by [the new outbox](../one-state-for-each-copy.md): no question needs later receipts any more. [The scheduler](../one-scheduler.md) pays for the rest in parts.

**Found** while fixing [phone-81](phone-81-whole-lists-of-receipts-pass-the-budget.md), of which it is the rest.

**How it shows.** A standby with a byte budget cancels a keyed bundle, or one expires. That call also brings every receipt that the primary has earned on the edge from that position on.

**Cause.** Only such a receipt tells the standby that the primary may have sent the same order under another id. Without it the standby could say *expired* of an order that was read.

**No fix was tried.** The question would have to wait until the list has been read in parts, and name how far that was.

**Test.** The keyed case of `test_a_question_about_a_bundle_that_may_have_two_numbers_keeps_to_a_budget`.
