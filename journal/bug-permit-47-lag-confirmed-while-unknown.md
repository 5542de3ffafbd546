# permit-47: a lag is not noted if the time was unknown when it was confirmed (open)

**Found by** an independent tester of the fix for permit-34.

**How it shows.** The network's time is two hours behind when a phone is lost. The clocks are set right, and `confirm-time` follows only after 90 s or a reboot, when the time counts as unknown. A release by the true time of the loss then frees the thief's mail.

**Cause.** The step is measured against the leader's running clock. With none, it is taken for an outage, in which nothing was stamped.

**Not fixed, and no code was tried.** Without a reboot, the time that nodes and relays have carried on could serve in its place. After one, a lag cannot be told from an outage, and noting every such gap would keep good mail in quarantine after each long power cut.

**Test.** `test_a_lag_that_is_confirmed_while_the_time_is_unknown_frees_no_forgery` is expected to fail.
