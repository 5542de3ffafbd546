# A repeat said done while its first attempt was pending

**Found by** an independent tester of permissions.

**How it showed.** With one relay cut from the authority, `grant sync` and `revoke --issued-by` exited with 3, and their repeats with 0. The device then collected from that relay. `device replace --file` never waited at all.

**Cause.** A repeat has a new request id and finds nothing left to do. Only the commands for missions fell back on the revocations that were still pending.

**Fix.** A command that finds its work done waits for what is pending of its kind: a sync and an undoing for changes to edges and memberships, a grant for reopenings, and a list's replacement for its old phones' revocations.
A repeated `mission leave` also said `kept: 0` of an edge that stayed open, so that is now counted after the change.

**Tests.** `permissions::repeats::`.

**Wrong turns.** At first a `revoke --issued-by` that selected nothing answered with the pending number. The model showed that it then exited with 0 on someone else's revocation. Now it waits, and then says what it would have said.
The model's eventful seed 101148 then showed a repeat of `revoke --issued-by` that said done while its first attempt's revocation, which held none of the kinds that were waited for, was pending.
That command now waits for all that is logged. `a_repeated_revocation_by_issuer_waits_for_its_first_attempt_whatever_that_logged` plays the seed.

**Cost.** Such a command can wait for another operator's pending change, for about 10 s at most while a relay is silent.
