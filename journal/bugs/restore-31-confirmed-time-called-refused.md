# restore-31: `confirm-time` exited with 1, though it had set the time

**Found by** an independent tester of the operator's tools.

**How it showed.** A restore waited for one relay. The command blamed the clocks, and phones collected as soon as that relay was back.

**Cause.** The answer waited for relays to save the audit entry, which a closed log never gives them. After 3 s it was *pending*, the client repeated the request with the time of its first attempt, and that was refused.
The same happened whenever most relays were out of reach.

**Fix.** The time is in force once it is set, and relays do not keep it. The answer still waits those 3 s for the audit entry, and is then *done* either way.

**Tests.** `a_confirmation_is_done_though_a_restore_still_waits_for_a_relay`, and the scene `test_confirm_time_does_not_say_refused_of_a_time_that_it_has_set`.

**Cost.** A restore can lose the audit entry of a confirmation that relays had not saved.
