# roster-230: a day's offset was read as its time

**Found by** an independent reviewer of the fixes to rosters.

**How it showed.** A grant until `2027-03-21+09:00` ended 18 hours late (rank 1). Since [roster-200](roster-200-last-day-with-a-time.md)'s fix, a last day of `2027-03-21-08:00` also ended as it began. And `18:00[Asia/Tokyo]` was taken for UTC.

**Cause.** The digits around the first colon were the clock, and their sign was dropped. The library's parser passes over a zone's name.

**Fix.** Such a cell is that day at that offset. A zone's name with no offset is refused, as `CET` is.

**Tests.** `a_days_offset_is_no_time`, `a_last_day_with_only_an_offset_counts_to_its_end_there`, and `test_days_offset_is_read_as_a_time.py`, which was seen to fail without the fix.

**Cost.** An export that writes eight in the morning as `2027-03-21-08:00` keeps its leaver a day longer. We went by XML Schema, where that is an offset.

**Review.** [roster-261](roster-261-never-with-an-offset.md) and [roster-262](roster-262-western-offset-read-as-a-time.md) are open.
