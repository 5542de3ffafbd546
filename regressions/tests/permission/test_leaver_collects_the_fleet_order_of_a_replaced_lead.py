"""Once a lead's phone has been replaced with `--broken`, or its quarantine released, a leaver collects its orders to
the whole fleet.

Promise: docs/missions.md: "Once a leaving is committed, no relay hands that mission's orders to or from the
leaver"; with an explicit grant, "both ends hear `not_member`".

Cause: crates/gate/src/check.rs releases a revoked sender's order although its grant does not list the mission, and
counts on `has_left` to stop a leaver. But dropping out of a mission with `--members all` makes no
`LeaveMission` for it (crates/authority/src/state/directory/difference.rs).
"""

import time

import pytest

from harness.command import need
from harness.missions import fleet


@pytest.mark.bug("permit-200")
def test_a_replaced_leads_fleet_order_does_not_reach_a_leaver(net, control):
    net.team("hq", "ana", "ben")
    net.grant("hq", "ana")
    fleet(net, "hq")
    net.order("hq", "ridge" if control else "everyone", "last night's orders")
    net.replace_phone("hq", "hq-2", "--broken")

    need(net.op("mission", "leave", "ridge", "ana", "--yes").last["state"] == "committed", "the leaving is pending")
    time.sleep(12)
    inside = [device["name"] for device in net.op("device", "list", "--mission", "everyone").records]
    need("ben" in inside and "ana" not in inside, inside)
    need(net.recv("ben").texts == ["last night's orders"], "a member did not get it")

    got = net.recv("ana")
    assert not got.texts, f"she has left, and collects the fleet's order: {got}"
