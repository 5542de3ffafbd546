# truth-180: a cancellation said *maybe* before the edge's end was committed

Fixed. Found by the simulator: seed 9313049 at `7b361b7e`.

**How it showed.** An edge was revoked while two custodians were cut off. Nobody answered the sender's questions, so its bundle became *unknown*, and its cancellation *maybe*. A custodian that had not heard of the revocation then handed the bundle over.

**Cause.** The sender took an edge that had ended in its own directory for one on which no relay delivers. That holds only from the commit on, which a phone does not see.

**Fix.** It asks the custodians on an ended edge too. They answer only after the commit.

**Test.** `an_edges_end_that_is_not_committed_answers_no_cancellation`.
