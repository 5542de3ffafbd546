# No revocation was taken while the time was unknown

**Found by** an independent tester of reboots and upgrades.

**How it showed.** Every machine had been off for two hours. `revoke` exited with 3 and logged nothing. `confirm-time`, which `status` asked for,
started deliveries, and the phone collected before the operator could repeat the command.

**Cause.** One phase of a leader's start stood for two things: that half of the relays are heard, and that the time is known. A revocation needs only the first.

**Fix.** A leader that lacks nothing but the time now takes revocations and suspensions, and answers questions. A restored log also takes back its devices
meanwhile, since the stolen phone may be newer than the backup. It numbers their cards from just after the last time that any relay knows.
Such a revocation is dated as of that last time.

**Two mistakes in the first fix,** both found by a reviewer. It dated the revocation by the wall clocks. With those five hours ahead, senders gave up mail that they queued for the
replacement phone. And it left all other changes waiting in silence, so that an operator could not tell a logged revocation from a leaving that was dropped. Those now fail with the reason, and say what to do first.

**Test.** `reboot::a_phone_is_cut_off_while_the_time_is_unknown`.

**What is left.** `--issued-by`, leavings, rosters and replacements still need the time, since they issue grants. And a leader that has not heard half of the relays takes nothing: it cannot tell whether the operator's own key is revoked.
