# truth-52: bundles that were read between many cancelled ones ended as *unknown*

**Found by** reading the fix for truth-20. A reviewer showed it on the real programs.

**How it showed.** A sender cancels every second one of 300 bundles, and is offline while the recipient reads the others. It heard *delivered* of 64, and *unknown* of 86.

**Cause.** A receipt lists 64 ranges of skips, and folds older ones into *unknown*. A cancellation comes after the positions are fixed, so the sender cannot end the run in time.

**Fix.** The receipt carries a 47-bit sum of the delivered positions that it has folded. The sender guesses the others: those that it has cancelled or seen fail, and any number of the oldest, which may have expired. If the sum fits, the rest were delivered.
It notes the sum of what it has settled, since a later receipt may fold that too. The sum travels as an empty skip, which released relays keep and released senders pass over.
A recipient now folds only what it has signed for, up to 4,096 skips. With failover, a receipt for an early position had lost even the first few.

| not taken | why |
| --- | --- |
| End every run at 128 bundles | Relays would keep a receipt for each 128 |
| Longer receipts, or several for one run | Released relays take neither |
| A reason for "only cancelled ones are missing here" | A backup does not know which, and would call them delivered |
| A bitmap in empty skips | It only moves the limit, to about 6,000 positions |

**Tests.** `bundles_that_were_read_between_many_cancelled_ones_end_as_delivered`, and the scene of that name. `a_backup_calls_no_cancelled_bundle_delivered`.

**Cost.** A folded receipt lists 62 skips singly, where it listed 63. A sender has a row for each edge that has had a skip.

**What is left** is [truth-561](truth-561-a-fold-that-the-sender-cannot-guess.md).

**Review.** A gateway sent 200 bundles, and every second one was cancelled. Through relays and an authority on 0.5.0, the present sender heard *delivered* of all 100 others. A sender on 0.5.0 heard it of 63 and *unknown* of 37, through either release's relays. A restored recipient and a revocation's report went on from those receipts.
