"""A roster ends a joining by name by leaving the mission out: if an earlier roster had changed the member's part, or
if a roster had listed her and `mission join` came before `--members`.

Promise: docs/missions.md: "`mission join` and `mission leave` make exceptions, which no roster ends by leaving the
mission out".

Cause: a membership has one issue, and a sync takes the last for its origin
(crates/authority/src/leader/admin/roster/origins.rs). A joining renews it only if the mission is filled already.
"""

import pytest

from harness.missions import ANY_NUMBER, filled, members

ROSTER = ("device,mission,zone,lead", "hq,ridge,north,", "ana,ridge,south,")


@pytest.mark.bug("permit-263")
def test_a_joining_outlasts_a_turn_as_lead(net, control):
    net.enrol(*ROSTER)
    filled(net, "alerts", "zone:north")
    net.op("mission", "join", "alerts", "ana")
    net.sync(*ROSTER, f"ana,alerts,south,{'' if control else 'yes'}", options=ANY_NUMBER)

    net.sync(*ROSTER, options=ANY_NUMBER)
    assert "ana" in members(net, "alerts")


@pytest.mark.bug("permit-263")
def test_a_joining_may_come_before_the_fill(net, control):
    net.enrol(*ROSTER)
    if not control:
        net.sync(*ROSTER, "ana,alerts,south,", options=ANY_NUMBER, meant=True)
    net.op("mission", "join", "alerts", "ana")
    filled(net, "alerts", "zone:north")

    net.sync(*ROSTER, options=ANY_NUMBER)
    assert "ana" in members(net, "alerts")
