# phone-1252: no room was held for records that a merge carries

**Found by** reading `device-store/src/sqlite.rs`. It has not been seen to happen.

**Cause.** Only a batch held the room for a later merge. A transaction that ended with a merge could carry scattered records without that. If the disk then went from a gigabyte free to full, every write had to merge them all first, and could lack the room.

**Fix.** Such a transaction holds that room too, or else sweeps all.

**Test.** `nor_does_sweeping_the_records_that_a_merge_has_carried`.
