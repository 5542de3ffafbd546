# phone-134: an unreadable block in the log stops the phone

Ended by [writes that leave the log](../writes-leave-the-log.md).

**Found by** a reviewer of the fix for phone-122.

**How it shows.** An application is killed within a second of a write, and the disk then cannot read a block of `device.db-wal`. Every call says `disk I/O error`. With zeros there, the phone goes on, and loses that second (phone-121).

**Cause, by reading.** SQLite's recovery reads the whole log, and gives up at an error.

**Why it stays.** No fix was tried. Taking the error for the log's end would drop bundles whose `send` has returned, with no word, even if the error would have passed. And our file layer cannot yet tell recovery's reads from those of a page, which must never get zeros.

**Test.** The scene `test_an_unreadable_block_of_the_log_stops_no_later_mail` is expected to fail.
