# custody-581: receipts in a file that stayed unreadable were not fetched again

**Found by** the author of [custody-234](custody-234-unreadable-file-is-never-refilled.md)'s fix, as what it left.

**How it showed.** While a file could not be read, a sender at that relay did not get the receipts in it, though two peers had them.

**Cause.** The merge that renews such a file left only bundles out of its summary, and a receipt that was held counted as no news.

**Fix.** That summary names the unreadable receipts. A peer's copy is checked like any other, and then replaces the record.

**Test.** `receipts_that_stay_unreadable_are_fetched_from_a_peer`, which failed without the fix.

**Cost.** Each round of renewal also walks the receipts.

**Review.** Only read. The test had read the receipts only once the disk had recovered. Now the old files stay unreadable, and it fails if a peer's copy does not replace the record.
A second reader found that test stricter than before: it has the same assertions, and the last now holds without the disk's recovery.
