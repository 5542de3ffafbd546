# No revocation was taken while the time was unknown

**Found by** an independent tester of reboots and upgrades.

**How it showed.** Every machine had been off for two hours. `revoke` exited with 3 and logged nothing. `confirm-time`, which `status` asked for,
started deliveries, and the phone collected before the operator could repeat the command.

**Cause.** One phase of a leader's start stood for two things: that half of the relays are heard, and that the time is known. A revocation needs only the first.

**Fix.** A leader that lacks nothing but the time now takes revocations and suspensions, and answers questions. A restored log also takes back its devices
meanwhile, since the stolen phone may be newer than the backup. It numbers their cards from just after the last time that any relay knows.
Such a revocation is dated by the wall clocks if the nodes' and the relays' agree, and else as of that last time.

**Test.** `reboot::a_phone_is_cut_off_while_the_time_is_unknown`.

**What is left.** `--issued-by` still waits for the time, since it rewrites grants. And a leader that has not heard half of the relays takes nothing: it cannot tell whether the operator's own key is revoked.
