# truth-141: bundles without a mark wait behind a lost one, and neither end is told

Ended by [asking the sender](../doubt.md#bundles-that-left-too-soon-for-a-mark). It is what the mark left of [truth-140](truth-140-lost-bundle-blocks-its-edge.md).

**How it shows.** Two bundles leave together, so the second reaches a relay before the first is accepted, and has no mark. Relays then lose the first, which takes more faults than P1 allows.
The sender hears *accepted* and the recipient *caught up*, while the second waits until the first has expired. It may expire meanwhile. Only `why` tells, with `bundle_missing`.

**Cause.** The sender's word travels only in headers, and an accepted bundle is not sent again.

**Way round.** The sender sends anything on that edge.

**What would end it.** A signed word of acceptance that relays keep, apart from any bundle.

**Test.** `a_bundle_that_left_before_the_lost_one_was_accepted_does_not_wait_for_another` in the device's rules.

## A recipient on 0.4.0

It ignores the word and the mark, and passes a position only by that position's own header. So a sender whose recipient's card states no later version adds up to 32 of those headers to its word, or one on a byte budget.
A relay asks for the word as soon as a marked bundle comes behind a gap, since that sender may not connect again.

A header would destroy a bundle that another custodian still has. So it stays in the note until the recipient asks for its mail, and becomes mail only if that request's comparison is conclusive and brings neither the bundle nor its receipt.
The recipient calls it *abandoned*, and its sender hears *unknown*. If more are lost, the relay asks for the next 32.

| not taken | why |
| --- | --- |
| The sender submits the header when one custodian asks | The other two may have the bundle |
| The relay makes a header up | It cannot know the lost run's start, and the sender would hear *unopenable* of a bundle that never came |

**Tests.** `test_a_lost_bundle_does_not_block_a_phone_of_the_last_release`, `only_a_recipient_on_0_4_0_is_sent_the_lost_bundles_header` of the device, and `a_header_stands_in_only_for_a_bundle_that_no_custodian_has` of the relay.

**What failed.** The first version read the headers from the sender's positions, which drop them at acceptance. The scene then failed with `damaged`. They now keep a shrunk one for such a recipient, so what 0.5.0 had sent has none.

**Cost.** That header, until its receipt. Up to about 7 KB in the note of an edge that has a gap and such a recipient.

**What is left** is a [sender on 0.4.0](truth-564-a-sender-on-0-4-0-never-vouches.md).

**Review.** No way was found for a header to destroy a bundle that one custodian still has, within the limits of P1. `no_header_stands_in_while_the_last_copy_is_away` asks both other custodians, one of them wiped. The rest was read, and the scene played again.
