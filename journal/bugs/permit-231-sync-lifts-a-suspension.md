# permit-231: a sync lifted a suspension in a filled mission

**Found by** an independent reviewer of [filled missions](../filled-missions.md).

**How it showed.** A thief's roster gave a phone a zone, and listed it in that zone's mission. `suspend --issued-by` stopped its orders until the nightly sync, which let them flow (rank 1).

**Cause.** Since [permit-202](permit-202-roster-never-takes-back.md)'s fix, a roster ends the memberships that a roster made. Where the fill kept the device, that ended only the suspension, though the fill kept it by the thief's zone or lifted exception.

**Fix.** A sync leaves a suspended membership alone while the fill covers the device.

**Not chosen.** To leave all suspended ones alone. A later `resume` would hand orders to someone whom the roster has dropped.

**Tests.** `test_sync_lifts_a_suspension_in_a_filled_mission.py`, seen to fail without the fix, and `model::filled`.

**Cost.** A good member whom the thief had listed waits for `resume --issued-by` or `revoke --issued-by`.

**Review.** A suspended joining, zone and lifted exception each outlasted a plain sync on real processes. [permit-260](permit-260-night-off-the-roster-lifts-a-suspension.md) and [permit-262](permit-262-resume-brings-back-a-dropped-lead.md) are open.
