# truth-141: bundles without a mark wait behind a lost one, and neither end is told

Ended by [asking the sender](../doubt.md#bundles-that-left-too-soon-for-a-mark). It is what the mark left of [truth-140](truth-140-lost-bundle-blocks-its-edge.md).

**How it shows.** Two bundles leave together, so the second reaches a relay before the first is accepted, and has no mark. Relays then lose the first, which takes more faults than P1 allows.
The sender hears *accepted* and the recipient *caught up*, while the second waits until the first has expired. It may expire meanwhile. Only `why` tells, with `bundle_missing`.

**Cause.** The sender's word travels only in headers, and an accepted bundle is not sent again.

**Way round.** The sender sends anything on that edge.

**What would end it.** A signed word of acceptance that relays keep, apart from any bundle.

**Test.** `a_bundle_that_left_before_the_lost_one_was_accepted_does_not_wait_for_another` in the device's rules.

**What is left.** A phone on 0.4.0 ignores the sender's word. `test_a_lost_bundle_does_not_block_a_phone_of_the_last_release` shows that for a recipient.
