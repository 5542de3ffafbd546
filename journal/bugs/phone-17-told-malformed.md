# A phone that was updated before its relays was told "malformed"

Since [the floor](../floor.md) such a program is refused, and the scene is gone. The test is now `progress::a_relay_of_an_earlier_release_is_left_and_named_as_the_cause`.

**Found by** a reading of the code, and shown by an independent tester.

**How it showed.** On relays of 0.2.0, `send` said "the request is malformed" of a bundle that only waited for their upgrade.

**Cause.** Those relays have no other word for an envelope that they cannot read, and the device passed it on.

**Fix.** From a relay of an earlier release, that refusal is shown as `relays_outdated`.

**Test.** `progress::a_relay_of_an_earlier_release_is_named_as_what_a_bundle_waits_for`.
