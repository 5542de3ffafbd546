"""A device that has left a self-filling mission (`--members all` or `zone:north`) collects its orders after the
leaving is committed.

Promise: docs/missions.md: "Once a leaving is committed, no relay hands that mission's orders to or from the
leaver".

- She leaves her last mission, and the relay has the revocation but not yet the new grants. It lasts for as long as
its feed lags. - The roster moves her out of the zone while the relay is cut from the authority. The command exits
with 0, and does not wait out the lease.

With an ordinary mission (the control), the same faults let nothing through.

Cause: dropping out of such a mission makes no `LeaveMission` for it.
crates/authority/src/state/directory/difference.rs names only the missions on record, and a new zone (fills.rs)
makes no revocation at all. So only the grant's next edition stops the order (crates/gate/src/check.rs), though line
281 there says: "A grant travels slowly, so it cannot stop an order: only a leaving, which commits, can."
"""

import pytest

from harness.command import need
from harness.links import route_to_authority

HEAD, ANY_NUMBER = "device,mission,zone", ("--max-leavers", "9", "--max-ended", "99")


@pytest.mark.bug("permit-200")
@pytest.mark.parametrize("members", ["all", "zone:north"])
def test_no_relay_hands_a_filled_missions_order_to_its_leaver(net, control, members):
    net.team("hq", "ana", "ben", zone="north")
    net.grant("hq", "ana")
    net.op("mission", "set", "alerts", "--members", members, "--talk", "announce")
    net.op("mission", "join", "alerts", "hq", "--lead")
    paths = route_to_authority(net, "north-0")
    net.recv("hq"), net.recv("ana")
    mission = "ridge" if control else "alerts"
    net.order("hq", mission, "last night's orders")

    if members == "all":
        for path in paths:
            path.stalls = b"postern-feed/1"
        left = net.op("mission", "leave", "ridge", "ana", "--yes")
        need(left.last["state"] == "committed", left)
    else:
        for path in paths:
            path.stall()
        ana = "ana,harbour,north" if control else "ana,ridge,south"
        net.sync(HEAD, "hq,ridge,north", "ben,ridge,north", ana, options=ANY_NUMBER, meant=True)
    got = net.recv("ana")

    inside = [device["name"] for device in net.op("device", "list", "--mission", mission).records]
    need("ben" in inside and "ana" not in inside, inside)
    assert not got.texts, f"she has left, and collects the mission's order: {got}"
