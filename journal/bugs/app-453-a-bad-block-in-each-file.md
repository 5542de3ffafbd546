# app-453: with a bad block in each file, the app's store took no write

**Found by** a reviewer of the fix for app-10. Rank 3.

**How it showed.** On a simulated disk, the store opened and read whole, but could not be written.

**Cause.** Only a file that lacks nothing can be kept while the other is written anew, and mending wrote parts of a bad block, which a disk refuses.

**Fix.** Mending first writes such a block whole.

**Left.** A frame or a long value must be whole in one of the files, as with any other damage.

**Test.** `each_file_makes_up_for_a_bad_block_in_the_other`.

**Review.** In Chromium, with an unreadable block in one file, at seven places, she could write each time. With noise in the other file too, she could in six of seven: [app-734](app-734-damaged-reserve-stops-writes.md).
