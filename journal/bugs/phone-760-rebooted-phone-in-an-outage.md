# phone-760: a rebooted phone gets nothing accepted while the authority is out

**Found by** a reviewer of the device library, after a blackout and `confirm-time`. Rank 2. **It is open.**

**How it shows.** A phone that has rebooted since its last contact keeps its mail `queued` for as long as the outage lasts. The mail then goes, with its true validity.

**Cause.** After a reboot a phone believes a relay's time only if its wall clock agrees to within 3 s, or if the relay answers a challenge. No relay can answer one without the authority.
The blackout only made the clocks differ. A wrong wall clock does the same, and so does a right one after five minutes of any outage, since a stale relay's bounds widen by 1% each way.

**A fix was built, and undone.** The phone dated its bundles by the bounds that covered two stale relays, if those agreed. Its mail was accepted. But an expiry is signed for good, so the fix traded a wait for two breaches of P3:
[truth-790](truth-790-two-relays-lengthen-a-validity.md) and [truth-791](truth-791-long-outage-shortens-a-validity.md).

| not built | why |
| --- | --- |
| Date by the lease's signed time | It takes the whole outage from each validity |
| Count from the middle of the relays' bounds | It ends truth-791 alone, and lengthens a validity if their clocks run fast |
| Believe a wall clock that agrees with that middle | It would serve phones whose clock is right, and is the next thing to try. The bundle's bounds would still be 2% of the outage wide, which no rule of dating expects |

**Tests.** The scene `test_a_rebooted_phone_has_mail_accepted_in_an_outage_after_a_blackout`, `a_rebooted_phone_has_mail_accepted_in_an_outage_whatever_its_wall_clock_says` and `a_rebooted_phone_has_mail_accepted_in_a_long_outage` are expected to fail.

**Review.** The reviewer found those two faults, and undid the fix. Its three tests of what a phone does with such a time went with it. By reading, it put no revoked mail on a new grant, and made no lease fresh.

[Why it stays](../forced-standstills.md).
