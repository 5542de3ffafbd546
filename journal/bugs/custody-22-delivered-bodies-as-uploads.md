# Delivered bodies stayed for an hour as unfinished uploads

**Found by** an independent tester of the core.

**How it showed.** The slowest custodian kept 296 MiB with no bundle waiting. When the sender had to turn to it, none of that sender's long bundles was taken.

**Cause.** The receipt reached that custodian before the copy. The envelope was then "known", and nobody claimed or dropped the chunks that had come ahead of it. A payload that is a multiple of 16 KiB ends in a full chunk, so it looked unfinished.

**Fix.** An envelope that needs no body marks that body as a leftover. It goes after 30 s, or as soon as its sender is at the limit.

**Test.** `admission::a_body_that_comes_after_its_receipt_does_not_stay_as_an_upload` in the relay.

**Dropped on paper.** Dropping the body at once. The next envelope of the same submission, for another recipient, may need it, and its sender would have uploaded it again and again.
