# permit-622: a slip passed in a mission's name that has both zones

**Found by** a reviewer of the fix for permit-218. Rank 3.

**How it showed.** `mission set nroth-to-south --members zone:south` made a new mission, and left `north-to-south` filling from the north.

**Cause.** Two missions were no slips of each other if each name had its zone anywhere in it. By reading, zones called `a` and `b` let many slips pass.

**Fix.** The names must differ by nothing but those zones.

**Test.** `test_a_slip_is_refused_in_a_name_that_has_both_zones`, which failed without the fix.

**Cost.** None.

**Review.** On real programs, five right names for zones passed, and two slips were refused.
