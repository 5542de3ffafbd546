# A release was shown as a delivery, and delivered nothing

**Found by** an independent tester of the console.

**How it showed.** The quarantined edge was also suspended or held. Neither the preview nor `--dry-run` said so, and the console said that the mail "is delivered".

**Cause.** A release lifts only the quarantine, and its preview looked at nothing else.

**Fix.** The work on permissions made the preview name each edge that stays closed, and why. The console now shows those lines, and no longer promises a delivery before it has them.

**Test.** `a_release_that_would_deliver_nothing_says_so`, in a browser.

**Cost.** None.
