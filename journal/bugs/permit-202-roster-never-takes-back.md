# permit-202: no roster took back a place in a filled mission

**Found by** an independent tester of the operator's tools.

**How it showed.** Monday's file made a deputy the fleet's lead. Tuesday's did not, and she went on commanding it.

**Cause.** A sync added any listed mission, and dropped only ordinary ones, so as to keep the leads that `mission join` had named.

**Fix.** A sync also drops the memberships that a roster has made, which the audit trail tells. If the mission takes the device in anyway, it stays a plain member and loses no order.

**Tests.** `test_roster_never_takes_anyone_out_of_a_filled_mission.py`, `model::filled`.

[One kind of membership](../filled-missions.md) has the options and the cost.
