# file-512: a standby never tells that a file will not come

An independent tester of the clients found it.

**How it showed.** The consumer had confirmed a report. Its photo was cancelled, and the primary died before the `file_skipped` was read. The standby gave no event for the photo, and did not list it.

**Cause.** `Inbox::end_file` waits for the confirmation only if the file is delivered. It signs for any other end at once, which frees the slip.

**Fix.** A gateway, or a device with failover, signs for no end before the file is removed, but for its own declining. The pieces that it had are erased at once.

**Cost.** A sender that waits for that receipt hears of the end that much later.

**Test.** `test_the_standby_gives_an_unconfirmed_end_of_a_file`.

**Review.** A failover application that removes only delivered files got the next film, on a full share, after one that was cancelled, expired or over the limit, and the sender heard each end. A sender on 0.5.0 showed [file-651](file-651-unremoved-end-keeps-an-old-sender-trying.md). By reading, the sender of a damaged file, or of one whose last piece may have left before its cancellation, hears nothing until the removal or the expiry.
