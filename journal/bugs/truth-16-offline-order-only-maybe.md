# An order that was queued offline could only be cancelled as *maybe*

**Found by** two independent testers, of the clients and of a cluster's record.

**How it showed.** `cancel` said `maybe` and exited with 1, for a recipient that had never connected.

**Cause.** Another process placed the order, which looks like a restored backup. The device then ignored the custodians' `never_handed`, as if that spoke for one position only. They have long looked for the id at any position.

**Fix.** It went with the [other fix of cancelling](truth-3-cancel-blocked-nothing.md): the device believes them, and tells them when a bundle may have had another number.

**Test.** The fourth case of `a_cancellation_reaches_the_custodians_whatever_the_copys_state…`.

**Cost.** None.
