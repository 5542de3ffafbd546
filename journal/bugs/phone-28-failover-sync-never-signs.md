# phone-28: with failover on, a server that syncs never signed for what it had confirmed

**Found by** an independent tester of the clients, with the loop of `docs/python.md`: `sync`, `next_events`, `confirm`. It takes no fault.

**How it showed.** One phone sent 20 reports a round, and another one. With a budget of five times a round's mail, 469 of 600 accepted reports had not come after 30 rounds.
With no budget, each `sync` downloaded nearly all earlier reports again: 42 KB in the first, and 1,192 KB in the 30th.

**Cause.** With failover, a receipt waits until the application has confirmed its bundle. Waiting receipts lived in the link's memory, and an application that syncs confirms after the link has closed.
The design counted on the next link: the bundle comes again as a duplicate, and is signed for then. But a duplicate was filed under the inbox's latest number.
Once one new bundle had come on the link, every duplicate behind it waited for that one's confirmation, and went with the link again.
[The design](../standby.md) had weighed stored receipts, and taken the price to be that what is confirmed offline travels twice. No logic test had failover on at a recipient.

**Fix** (`device/src/inbox/acknowledge.rs`). Waiting receipts are in the store, under the number that must be confirmed first. A link sends the confirmed ones ahead of its request for mail, so nothing travels twice.

- They stay stored until the relay has answered. Otherwise a dead first custodian would swallow them on every `sync`.
- Each draws its serial when it is held. A restored device that drew serials before its reminders came would seem to remember receipts that it had forgotten.
- A held receipt never covers more than its own position, even if failover has been turned off since.

The tester proposed a stored mark of what is confirmed on each run. Stored receipts need no such mark: a receipt that is lost brings duplicates once, which are stored and signed for in turn.

**The first fix brought a standstill of its own.** It sent all confirmed receipts in a link's first flight, whatever the budget. An independent tester of the fix showed that with 80 senders they
outweighed a budget of 5,000 or 10,000 bytes, so every `sync` ended before a relay had answered, and kept them all. My scene had four senders. Under a budget the receipts now wait until the relay
serves, go as far as the budget pays, and come before the request for mail. That costs such a `sync` one more round trip. The scene is `test_held_receipts_over_the_budget_go_bit_by_bit`.

**Tests.** `device/tests/rules/held_receipts.rs`, and the tester's scene, `test_a_server_with_failover_that_syncs_signs_for_what_it_has_confirmed`. All fail without the fix.

**Cost.** With failover on, one more short record is read and written for each bundle, in the transaction that stores it. That was not timed. The record is of a new kind, which needs no migration.
