# permit-47: a lag is not noted if the time was unknown when it was confirmed

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** an independent tester of the fix for permit-34.

**How it shows.** The network's time is two hours behind when a phone is lost. The clocks are set right, and `confirm-time` follows only after 90 s or a reboot, when the time counts as unknown. A release by the true time of the loss then frees the thief's mail.

**Cause.** The step is measured against the leader's running clock. With none, it is taken for an outage, in which nothing was stamped.

**Fix.** The step is now measured against the time that nodes or relays have carried on, though it has grown too wide to sign.

**Still open.** If every machine has rebooted, all their logs and clocks are exactly those of a power cut of that length. Noting every such gap would keep good mail in quarantine after each long power cut, which is far more common.

**Test.** `test_a_lag_that_is_confirmed_while_the_time_is_unknown_frees_no_forgery` failed before the fix. `test_a_lag_that_is_confirmed_after_a_reboot_frees_no_forgery` is expected to fail.
