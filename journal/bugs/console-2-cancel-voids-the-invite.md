# console-2: Cancel on a slow "New invite" voided the old one, and showed none

**Found by** an independent tester of the console.

**How it showed.** The dialog closed, the request went through, and its answer was thrown away.

**Cause.** Cancel could not take back a request that was sent, but looked as if it did.

**Fix.** As in the other dialogs, Cancel is off once the request is sent, and the dialog says so. If it is closed in another way, the invite is shown all the same, unless the operator has logged out.

**Test.** `cancel_on_a_slow_new_invite_leaves_the_operator_one_that_works`.

**Cost.** None.

**Review.** Only read. No find.
