# A retirement that exited with 3 never finished

**Found by** an independent tester of the operator's tools.

**How it showed.** Two of three relays were down during `rotate-key --retire-older`. The manual said that the authority then finishes by
itself. Nothing was retired, an old invite still enrolled, and `status` said "All is well."

**Cause.** The command sent two requests, a plain rotation and then the retiring one. The first waited for relays and failed.

**Fix.** The first request is now a whole retirement, which the authority finishes alone, and `status` reports `retirement_pending` until it has.
The second key retires the first in turn. It serves only against a twin of the first, from a rotation that a restore has lost.

**A design that was dropped.** One request that carries both keys, with the second kept in the log. If a restore lost that request, a seized node would
hold certified keys of both epochs, and the next retirement would spare the second. Two keys cover a lost log only because a log never has more than one that no relay knows.

**Test.** `a_retirement_that_outlasts_its_command_is_shown_and_then_finished`, on real processes.

**Cost.** Invites are voided twice, moments apart. A command that is cut short before the authority has logged anything still has to be repeated.
