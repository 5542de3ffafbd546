# phone-761: a phone whose count is off gets nothing accepted in an outage

**Found by** the author of the fix of [phone-760](phone-760-rebooted-phone-in-an-outage.md), by reading, and shown in a test of the device. **It is open.**

**How it shows.** A phone has not rebooted, and its count is over 3 s ahead of the network's time, as by days of drift. It first connects while the authority is out. Its mail stays `queued` until the outage ends, or has lasted 100 times as long as the excess. So it does if the phone has missed a correction forward: [phone-764](phone-764-step-that-only-stale-relays-tell.md).

**Cause.** The phone takes each relay for one that replays old leases, and none can answer its challenge.

**Why two relays' word does not do here.** All processes on a store date by its saved time, so a correction has to be stored. It would then also judge leases and revocations, for two seized relays. Even for dating alone, their word [breaks P3](truth-790-two-relays-lengthen-a-validity.md).

**Test.** `a_phone_whose_count_is_ahead_has_mail_accepted_in_an_outage` is expected to fail.

[Why it stays](../forced-standstills.md).
