# permit-714: a mission's end is refused, and carried out

**Found by** an independent tester of clients' histories, in a load with two relays cut off.

**How it showed.** `mission set --until`, with a date some seconds ahead, exited with 2: "the mission's end has passed". That same command had set the end, and the mission's mail was held from then on.

**Cause.** From reading: the answer waits for custodians to have the new grants, and the command asks again meanwhile. `plan` in `leader/admin/missions/mod.rs` checks the date before it looks whether the change is in force. The repeat after exit code 3 should meet the same check.

**Wrong guess.** That a pending commit is enough. With one frozen relay, and also with a leader that was then killed, the answer was true.

**Fix.** A date that has passed is refused only if none of the named missions has that very end.

**Test.** `test_missions_end_is_refused_and_carried_out.py`.
