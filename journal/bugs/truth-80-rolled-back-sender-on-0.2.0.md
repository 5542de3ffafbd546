# truth-80: a sender on 0.2.0 that is rolled back with its memory loses a bundle, and hears *delivered*

Ended by [the floor](../floor.md). Its scene is now `floor::an_old_library_is_told_only_to_update_and_its_mail_waits`.

**Found by** an earlier review ([G2](../faults.md)), and now shown against today's relays and recipient.

**How it shows.** A sender sends "attack", goes back to a snapshot of its memory, and sends "retreat". That is accepted and called *delivered*, but only "attack" comes.
It makes no difference whether the recipient has collected in between. The sender is the conformance client of 0.2.0, and the snapshot a `fork`. That release's Rust client does not survive one, so it was not tried.

**Cause.** Both bundles have one position. Such a sender does not [prove its positions](../proven-positions.md), and its envelopes and receipts carry no lineage.

**Open.** No fix was tried. The cure is to update the sender: today's conformance client lost nothing in the same scene, even with envelopes of version 2.

**Test.** `test_a_sender_on_0_2_0_that_is_rolled_back_with_its_memory_loses_nothing`, expected to fail.
