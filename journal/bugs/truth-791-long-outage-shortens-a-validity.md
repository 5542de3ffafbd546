# truth-791: after a long outage, a rebooted phone's mail expired early

**Found by** the reviewer of [phone-760](phone-760-rebooted-phone-in-an-outage.md), whose fix caused it and named it as a cost. Rank 1. No release had it.

**How it showed.** On real programs, the authority is out for 11 minutes. A phone that has rebooted, and whose wall clock is right, has a bundle for 60 s accepted. Its recipient comes after 54 s, and gets only a notice.
On 0.5.0 the bundle waited for the authority, and came. In a test of the device, a day's outage took 864 s from an hour.

**Cause.** The phone counted from the stale relays' early bound, which falls behind by 1% of the outage. That is 36 s after an hour, and P3 allows 4 s.

**Fix.** That fix is undone.

**Tests.** `a_long_outage_shortens_no_validity`, and the scene of that name, which takes 13 minutes.

**Cost.** phone-760 is open again.
