# phone-130: a wipe stopped at a block that the disk could not read

**Found by** a reviewer of the fix for [phone-59](phone-59-lost-first-page.md), which caused it. No release had it.

**How it showed.** The wipe failed and removed the file, so it could not be repeated. All that was behind the block stayed on the disk. The fault was a model of the page cache, not a real disk.

**Cause.** The zeros began behind the wipe's 11-byte mark, so every second page was written in two parts. The kernel reads a block before it changes a part of it. And the first error ended the wipe.

**Fix.** A wipe writes whole pages, the mark's too. It goes on past one that fails, and reports that at the end. The mark is erased only after the log.

**Test.** `test_a_wipe_goes_past_a_bad_block`. The harness's bad block used to be mended by any write, and now only by a whole one.

**Cost.** One write for each 4 KiB, where it was 8.
