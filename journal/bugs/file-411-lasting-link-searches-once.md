# file-411: a standby that stayed connected left a file *coming*

**Found by** an independent reviewer of file-22's fix.

**How it showed.** A phone read the order three seconds after the takeover, and waited for its file in vain.

**Cause.** A link searched for orphans once. The pauses that double were looked at only by the next link.

**Fix.** A link that lasts searches again after each pause. Its pauses grow even if the disk cannot note them.

**Test.** `test_a_file_that_is_read_of_after_the_takeover_ends`.

**Review.** On real programs, the file ended as `damaged` also when all relays crashed between the takeover and the phone's reading.
