# roster-260: a rehire and a last day are compared on two clocks (open)

**Found by** an independent reviewer of [roster-232](roster-232-rehire-for-one-day.md)'s fix. Rank 2.

**How it shows.** With a last day of `2027-03-01-08:00`, a rehire at `2027-03-02T01:00Z` lies within that day, yet she stays for good, as in 0.5.0. With `2027-03-01+09:00`, one at `2027-03-01T23:00Z` is next morning, yet she is taken out, which 0.5.0 did not do.

**Cause.** The fix compares the two days as each is written.

**Why it is open.** No fix has been tried. Where both cells have an offset, the rehire has to be read on the last day's clock.

**Test.** `test_rehire_and_last_day_on_two_clocks.py`, which is expected to fail.
