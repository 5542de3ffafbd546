# phone-760: a rebooted phone got nothing accepted while the authority was out

**Found by** a reviewer of the device library, after a blackout and `confirm-time`. Rank 2.

**How it showed.** A phone that had rebooted since its last contact kept its mail `queued` for as long as the outage lasted, against P4.

**Cause.** After a reboot a phone believes a relay's time only if its wall clock agrees to within 3 s, or if the relay answers a challenge. No relay can answer one without the authority.
The blackout only made the clocks differ. A wrong wall clock did the same, and so did a right one after five minutes of any outage, since a stale relay's bounds widen by 1% each way.

**Fix.** If two stale relays agree on a time, a rebooted phone dates its bundles by the bounds that cover both. Two seized relays could lie together, so that time does little else.

- It is not stored. Each process needs its own two relays.
- It makes no lease fresh. The first fresh relay gets a challenge.
- It shows no bundle to be newer than a revocation, unless the wall clock agrees with the middle of its bounds.

**Not built.** To date by the lease's signed time alone needs no second relay, but takes the whole outage from each validity. To believe one relay would let a revoked one lengthen a validity, or end it.

**Tests.** The scene `test_a_rebooted_phone_has_mail_accepted_in_an_outage_after_a_blackout`, and `a_rebooted_phone_has_mail_accepted_in_an_outage_whatever_its_wall_clock_says` with the four tests after it.

**Cost.** Such a phone first waits out one challenge, and must reach two relays. Its bundles lose 1% of the outage so far from their validity, and after about 100 s of it they come with no `sent_at`. Two seized relays can set their validity.

**What is left** is [phone-761](phone-761-count-ahead-in-an-outage.md).
