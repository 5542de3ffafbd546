# truth-102: a repeat counts as new once 4,000 later keyed bundles have pushed its note out

Ended by [tickets](../standby-tickets.md).

**Found by** reading the fix for [truth-72](truth-72-first-attempts-past-the-limit.md), of which it is what is left.

**How it shows.** A server has 4,000 unexpired keyed bundles, sends an order, and then 4,000 more. The order is withheld. A standby repeats it under a new grant, and it is delivered.

**Cause.** To tell each repeat from a new order takes a note for each, and relays keep those in memory.

**Dropped on paper.** Making further bundles wait, or refusing them, would stop a busy server for up to 30 days.
Doubting every unnoted order that expires before a dropped note would mark new orders `late`, or end them in doubt, after each restart of a busy server.

**Still to try.** Keeping the notes on disk only, within the sender's share.

**Test.** The scene `test_a_busy_servers_standby_does_not_revive_what_was_withheld_long_ago`.
