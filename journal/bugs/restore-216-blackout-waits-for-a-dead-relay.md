# restore-216: after a power cut, one dead relay stops deliveries until it is written off

**Open.** Found by an independent review, which saw that the fix of restore-45 had deleted the test.

**Cause.** A power cut looks like a rollback of the nodes, and the dead relay may alone have a committed revocation. [The design](../blackout.md) has the argument: one of the two promises had to go. Saving each commit on every relay that is up might spare the wait for one that was long silent before the cut. That is not tried.

**Test.** `test_a_power_cut_from_which_one_relay_does_not_return_ends_by_itself` is expected to fail.

[Why it stays](../forced-standstills.md).
