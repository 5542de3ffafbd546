# truth-662: `send`'s error left out the copies that still go

**Found by** the author of the fix of [truth-206](truth-206-standbys-repeats.md). Rank 3.

**How it showed.** A send failed for one recipient while another's copy was queued. The error named only the first, so to send it to all again doubled it for the second.

**Fix.** The error counts the copies that are still queued or held.

**Test.** `test_the_error_counts_the_copies_that_are_still_queued`.
