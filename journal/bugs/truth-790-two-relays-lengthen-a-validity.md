# truth-790: two seized relays could lengthen a rebooted phone's validities

**Found by** the reviewer of [phone-760](phone-760-rebooted-phone-in-an-outage.md), whose fix caused it and stated it as a limit. Rank 2. No release had it. It was shown in a test of the device, and not on the real programs.

**How it showed.** Two relays show an old lease, and say that it is half an hour later than it is. A phone that has rebooted, and whose wall clock is right, signed a bundle for an hour as valid for 90 minutes.
It takes no outage, and the relays may have been revoked, if the phone has not heard of that. P3 has no such limit.

**Cause.** Two relays' word outweighed the phone's own clock. By reading, that time also counted as certainly passed, so it could have the phone expire its queued mail and its files.

**Fix.** That fix is undone.

**Test.** `relays_that_agree_on_a_later_time_lengthen_no_validity`.

**Cost.** phone-760 is open again.
