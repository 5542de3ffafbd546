# roster-260: a rehire and a last day are compared on two clocks

**Found by** an independent reviewer of [roster-232](roster-232-rehire-for-one-day.md)'s fix. Rank 2.

**How it shows.** With a last day of `2027-03-01-08:00`, a rehire at `2027-03-02T01:00Z` lies within that day, yet she stays for good, as in 0.5.0. With `2027-03-01+09:00`, one at `2027-03-01T23:00Z` is next morning, yet she is taken out, which 0.5.0 did not do.

**Cause.** The fix compares the two days as each is written.

**Fix.** A last day with an offset is a known stretch of time, so a rehire with a time follows it if it is at or after its end. Days alone are still compared as they are written.

**Test.** `test_rehire_and_last_day_on_two_clocks.py`.

**Review.** Only read. No find.
