# custody-30: `status` counted a stopped relay of 0.3.0 as delivering

Since [the floor](../floor.md) such a program is refused, and the scene is gone.

**Found by** a reviewer, by reading.

**How it showed.** The authority was upgraded before the relays, and a grant was shortened. Relays of 0.3.0 do not know that kind of revocation, so they released nothing. `status` named them as outdated, but said "Messages are delivered."

**Cause.** A report shows a fresh lease, and not a closed gate.

**Fix.** The leader compares the newest kind in its list of revocations with the newest that each relay's release knows.

**Test.** `test_status_knows_that_a_newer_revocation_stops_relays_of_0_3_0`.

**Cost.** While an old relay reports, each `status` reads the list of revocations.
