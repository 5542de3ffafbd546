# Grants from a time that was later corrected delivered nothing

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** an independent tester of the operator's tools.

**How it showed.** A network was set up with its clocks five hours ahead, and then corrected with `confirm-time`. Mail was accepted and held as `grant_lapsed` for five hours, while every tool said that all was well.

**Cause.** The gate demanded that a grant's `not_before` had come. But that is only ever the moment at which the grant was made: nobody can schedule one.

**Fix.** The gate no longer looks at it. Devices still use it to tell which of two grants is the later.

**Test.** `a_grant_from_before_the_time_was_set_back_delivers`, in the relay's logic tests.

**Its end.** Such a grant also ended late by the size of the step. `confirm-time` now shortens by the step each explicit grant that is dated in the future, in one revocation.
A grant does not record whether it was made for a length or until a date, so one of the second kind ends early, which is the safe side.
The test is `test_a_grant_from_before_the_time_was_set_back_lasts_no_longer_than_it_was_to`.

**What is left.** Grants whose date had passed by the time of the correction became [permit-80](permit-80-grant-outlasts-a-late-correction.md).
