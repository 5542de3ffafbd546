# truth-40: a *cancelled* bundle was delivered on its recipient's new grant

**Found by** an independent tester of the core. The fix for truth-3 had brought it.

**How it showed.** A sender was offline while its recipient got a new phone or grant. It queued a bundle for two, and cancelled it for that one. Over a slow link it heard *cancelled*, and the bundle came.

**Cause.** The question left before the directory had come, and named the old grant. The copy then moved to the new one. The answer ended the request, and submitting looked only at open requests, not at the copy's state.

**Fix.** An answer counts only with a current directory whose newest grant to that name is the one that the question knew. Otherwise it is asked again. And no copy that has ended is submitted with its body.

**At first** a link whose directory lagged never fetched it again for a cancellation, which then stayed `pending`. The simulator showed that in 16 of 8,242 seeds.

**Tests.** `a_cancellation_is_asked_again_on_a_grant_that_has_come_meanwhile`, and the scene `test_a_cancelled_bundle_does_not_reach_the_new_phone`.

**Cost.** Half a second more in that case. While a phone's directory lags, its answer stays `pending`, though the block is made.
