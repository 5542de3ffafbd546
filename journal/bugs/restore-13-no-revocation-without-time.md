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

**The rest.** Leavings, rosters, replacements and `--issued-by` were still refused, since they issue cards and grants. Now one rule covers all: a log that lacks only the time takes
every request that can take permission away, as if it had been made at the last known time. A change followed by an outage is a history that everything handles already. The log skips to stopgap numbers
whether or not it was restored, and goes on issuing imports and rules' grants, for which such requests wait. Only requests that can do nothing but give are refused.

**A leak that this would have made.** What a stolen key grants meanwhile bears a date from before the theft, so `--issued-by --since` would miss it. The audit trail now notes
`time unknown` ahead of such acts, and `--since` reaches back to their date. Dating them by the wall clocks would fail on machines that boot with the time of their shutdown.

**Tests.** `reboot::a_phone_is_cut_off_while_the_time_is_unknown`, `whatever_takes_permission_away_while_the_time_is_unknown_is_in_the_first_checkpoint`,
`since_finds_what_was_granted_while_the_time_was_unknown_and_nothing_once_it_is_known`, and the scene `test_every_restriction_is_taken_while_the_time_is_unknown`.

**Cost.** A duration counts from the last known time, so a grant or an invite can end early. The command exits with 3 and asks for a repeat.
A leader that has not heard half of the relays still takes nothing: it cannot tell whether the operator's own key is revoked.
