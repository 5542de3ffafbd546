# Grants from a time that was later corrected delivered nothing

**Found by** an independent tester of the operator's tools.

**How it showed.** A network was set up with its clocks five hours ahead, and then corrected with `confirm-time`. Mail was accepted and held as `grant_lapsed` for five hours, while every tool said that all was well.

**Cause.** The gate demanded that a grant's `not_before` had come. But that is only ever the moment at which the grant was made: nobody can schedule one.

**Fix.** The gate no longer looks at it. Devices still use it to tell which of two grants is the later.

**Test.** `a_grant_from_before_the_time_was_set_back_delivers`, in the relay's logic tests.

**What is left.** Such a grant ends at the time that it shows, which is later than its operator meant by the size of the step.
`test_a_grant_from_before_the_time_was_set_back_lasts_no_longer_than_it_was_to` is expected to fail.

**What was weighed, and not built.** `confirm-time` could shorten grants by its step. But nothing says since when the time was wrong: it may have come from the founding, a confirmation, a reboot or fast clocks.
Shortening all grants would stop mail under those that were right. Only those that are dated in the future are surely wrong, and a grant does not record whether it was made for a length or until a date, which the step must not move.
So an exact fix is not possible, and a partial one needs that bit in every stored grant.
