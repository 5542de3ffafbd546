# After a wrong step forward was undone, a release freed nothing new

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** an independent tester of the fix for permit-34, which had caused it.

**Cause.** The step was noted as a lag that ended at the wrong time, five hours ahead. Until then every release went by a time five hours earlier, and still said *committed*.

**Fix.** A step back ends every lag by the time that it sets. **Test.** `test_a_step_forward_that_is_undone_stops_no_release`.

**Cost.** The lag keeps its length, so a release by a time before the step back still errs on the safe side by that much.
