# truth-125: beside a revoked relay with no successor, every `cancel` stayed pending

**Found by** an independent tester of the core.

**How it showed.** With one relay in each zone and one of them revoked, `cancel` exited 3 for good. With a write-off in the revocation's place it said *cancelled*.

**Cause.** The fix of truth-43 let two custodians answer for a third that is written off, and forgot that a revoked one is as lost.

**Fix.** Both count, once the authority says that the relay's last lease has ended.

**Test.** The scene `test_a_cancellation_ends_beside_a_revoked_relay_with_no_successor`, seen to fail without the fix.

**Cost.** None that we know of.
