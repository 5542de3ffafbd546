# truth-38: `cancel` said `barred` of a bundle that was blocked

What was left open is ended by [making doubt part of each answer](../doubt.md), and for a suspended sender by [counting its requests](../last-wrong-answers.md).

**Found by** an independent tester of the core.

**How it showed.** A cancellation was `pending`, with one relay down. The sender was suspended, asked again, and heard that nothing was blocked. The bundle never came.

**Cause.** A custodian refused a suspended sender without looking for a block that it had made before.

**Fix.** It goes on with a request whose block it has. A thief gains nothing by that, since the block is from before the suspension.

**Test.** `a_suspended_sender_is_not_refused_what_is_blocked_already`.

**What is left.** A revoked sender can ask nobody, and a custodian may not have heard of the block yet. So the manual says of `barred` that an earlier `pending` request may have blocked the bundle.
