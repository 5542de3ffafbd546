# permit-205: a good phone stayed out of a filled mission

**Found by** an independent tester of the operator's tools.

**How it showed.** After an old roster's move or `--issued-by`, a phone never got the fleet's orders. After a restore, its edge stayed held though it was listed as a member.

**Cause.** Every leaving counted as an exception. A restored hold reopens only for a permit that the change in hand brings about, and the difference saw neither new zones nor missions yet to be made.

**Fix.** Only `mission leave`, or a move out of a filled mission, makes an exception. The outlook knows zones and new missions. Leavings from before 0.6.0 do not say what made them, and stay exceptions.

**Tests.** `test_old_leaving_keeps_a_phone_out_of_the_fleet.py`, `test_return_to_a_zone_after_a_restore_reopens_nothing.py`, `test_joining_a_new_mission_counts_as_being_in_none.py`.

[One kind of membership](../filled-missions.md) has the options and the cost.
