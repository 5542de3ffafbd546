# truth-564: mail of a sender on 0.4.0 waits behind a bundle that every custodian has lost (open)

It is what the fix of [truth-141](truth-141-unmarked-bundles-wait-behind-a-loss.md) leaves. It ends when that sender is updated and connects, or when the lost bundle expires.

**Why no fix is possible.** Take a twin run in which the first bundle was refused or cut off, is still in the sender's outbox, and the sender has gone away after the second was stored. A sender on 0.4.0 marks nothing and answers no question, so relays hold the same bytes in both runs.
To pass the gap in the twin run would drop a bundle that is accepted later, with no fault at all. A sender that comes back sends it again, but what it has not sent so far proves nothing: it may be on a budget, or wait out a refusal.

Where relays have found damage, the recipient is [delayed](truth-202-caught-up-behind-a-lost-bundle.md), whatever its sender runs.

**Test.** `test_a_lost_bundle_does_not_block_the_mail_of_a_sender_on_0_4_0` is expected to fail.
