# custody-623: a piece that came after its file's cancellation outlasted merges

**Found by** a reviewer of the fix for [custody-226](custody-226-old-cancellations-at-each-reconnect.md). Rank 3.

**How it showed.** In a test, a piece was stored after its file was cancelled. A relay with few notes freed it at its next merge, and one with nine kept it. Such a piece is not handed over, but counts against its sender.

**Cause.** Only a note's arrival or a start frees a file's pieces, and notes that the asker has no longer come again.

**Fix.** The asker applies the notes that it names in its summary.

**Left.** As before, each custodian keeps such a piece until its own next merge, its next start, or the piece's expiry.

**Test.** `a_piece_that_comes_after_its_cancellation_goes_at_its_relays_next_merge`, which failed without the fix.

**Cost.** One look-up for each note in a summary.

**Review.** Only read. Such a merge also has the asker look for its cancelled bundles again, which keeps to the pace of [custody-692](custody-692-fence-without-a-position.md).
