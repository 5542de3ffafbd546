# truth-76: a cancellation stayed at a relay that was cut off

**Found by** a reviewer of the fix for truth-43. It is older than that fix.

**How it showed.** The sender's nearest relay reached neither its peers nor the authority. `cancel` said `pending` for as long as it was tried, and the recipient collected the bundle from another custodian.

**Cause.** A phone leaves a relay without a lease only if it needs one for something, and an open cancellation was not on that list.

**Fix.** It is now.

**Test.** The scene `test_a_cancellation_leaves_a_relay_that_is_cut_off`. The reviewer saw it fail in 7 of 7 runs.

**Cost.** While the authority is out, a phone with an open cancellation tries its custodians in turn. A relay that is cut from its peers alone was not tried.
