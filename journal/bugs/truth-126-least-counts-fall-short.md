# truth-126: a restored recipient says "at least 0" of one expired bundle

**Found by** the simulator: seed 63036080 on `35c4ea76`, the only failure in 60,000.

**Cause.** We had guessed that it took branches, and so a restored sender. The edge had none.

1. The recipient is restored to position 8. Its relay has missed some receipts, and reminds it of 14 to 33. The notice rightly counts 25.
2. That relay still has position 9, which comes again, marked `late`. No reminder so far links its run to 33, so it may be on a sibling branch. The tally takes it as a new bundle, and is then one ahead of the line.
3. Position 36 has expired. A line of 36 bundles, less 36 that were told, leaves "at least 0".

The notice is true, and the sender hears *unknown*. But the checker allows a shortfall only for a restored sender, and fails the seed. We have not widened it.

**Fix.** The edge notes on which line the bundles lie that notices have counted, and by when any others were queued. A line holds no bundle twice. So a header that goes on from that line, was queued after those others, and whose id was never delivered, counts as one whatever the tally says.

| option | why not |
| --- | --- |
| Leave a bundle out of the tally if its position was forgotten | If it is a sibling's after all, a later header can stand for it, and a notice would count a bundle that has come |
| Count exactly whenever a header names its bundle | An earlier notice on another branch may have counted it with no name |
| Keep each run's share of the tally, and take it back when a reminder links that run | A record for each run, and no reminder need ever link it |

**Test.** `a_forgotten_bundle_that_comes_again_shortens_no_later_count`, in `rules/branches.rs`. The seed was not played again.

**Cost.** About 20 bytes in the row of an edge that has had a notice. Reminders that do not link up still give *at least*, and rightly: they may be of two branches.

**Review.** Only read, and its test run again.
