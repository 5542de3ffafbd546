# roster-261: a day for never, with an offset, makes a leaver

**Found by** an independent reviewer of [roster-230](roster-230-days-offset-read-as-a-time.md)'s fix, which caused it. Rank 3.

**How it shows.** A last day of `1980-01-01` stops the sync, since it may stand for never. `1980-01-01+01:00` takes the person out, and the sync exits with 0. In 0.5.0 she stayed.

**Cause.** Those days are looked for in UTC, where that one now begins on the day before.

**Fix.** They are looked for as the cell has them. So is the end of 1999, which had the same mistake.

**Test.** `test_never_with_an_offset_makes_a_leaver.py`.

**Review.** Only read. No find.
