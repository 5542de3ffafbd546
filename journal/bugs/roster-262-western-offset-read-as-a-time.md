# roster-262: a western offset is still read as a time

**Found by** an independent reviewer of [roster-230](roster-230-days-offset-read-as-a-time.md)'s fix. Rank 3.

**How it shows.** A last day of `21 March 2027 -08:00` takes the person out as that day begins.

**Cause.** A minus counts as that of an offset only in the form `2027-03-21-08:00`. Elsewhere it is dropped, and the digits are a time in UTC.

**Fix.** A minus with a space before it and none after is an offset. A time behind a typographic minus sign is refused.

**Test.** `test_western_offset_is_still_read_as_a_time.py`.

**Review.** Only read. No find.
