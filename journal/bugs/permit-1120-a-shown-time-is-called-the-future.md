# permit-1120: a release calls a time that the authority has just shown the future

**Found by** the operators' model, in seed 8810759.

**How it showed.** `quarantine release --before` took the time from the last `status`, and was told that it "cannot reach into the future".

**Cause.** The authority shows, and dates its audit trail by, the late bound on the time. Wall clocks draw that bound in again, so it can go back by as much as the bounds are wide. The first guess, that the model had a wrong moment, was wrong: any script could do the same.

**Fix.** A time that is ahead by no more than that width is waited for. To cut it back to the present would give a preview and its release different times.

**Tests.** `a_release_may_name_a_time_that_the_authority_has_just_shown`.
