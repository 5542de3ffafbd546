# file-18: a restored sender called a cancelled file accepted

**Found by** an independent tester who checked clients' records against the promises.

**How it showed.** A sender cancels a bundle, and is restored to just before. The bundle ends as *unknown*, and its file stays *accepted* until it expires.

**Cause.** Only a receipt or its own request ended a sent file. Relays left a fenced file out of `Watched`, so that its hole would not pass for a loss.

**Fix.** `Watched` names the fence. The sender then completes that request, and gets its true word. It never fences on *unknown* alone, since the recipient may be fetching the file.

**Left.** A restore between the bundle's fence and the file's leaves the file *accepted* until it ends as *expired*. Seed 1200021628 has another course on today's code, so its cause is not known to be this one.

**Tests.** `test_a_cancelled_file_ends_at_a_restored_sender`, `a_sender_learns_of_the_cancellation_that_it_has_forgotten`.
