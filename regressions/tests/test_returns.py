"""Orders for a member who has left a mission, and has returned."""

import time

import pytest
from postern import State

from harness.command import need, wait_for
from harness.library import HOUR, load, seconds
from harness.links import Paths

bug = pytest.mark.bug

ENDED = (State.NOT_MEMBER, State.UNKNOWN)


def ben(hq, order):
    return next(it.state for it in hq.deliveries(order.id) if it.recipient == "ben")


@bug("truth-69")
@pytest.mark.parametrize("how", ["link_drops", "relay_frozen", "edge_stays_open"])
def test_an_order_that_its_sender_has_blocked_is_not_called_accepted(net, control, how):
    net.team("hq", "ana", "ben", zone="north")
    if how == "edge_stays_open":
        net.grant("hq", "ben")
        net.recv("hq")
    paths = Paths(net, delay=0.2 if how == "link_drops" else 0)
    hq = load(net, "hq", paths)
    order = hq.send_to_mission("ridge", b"hold the bridge", HOUR)
    net.op("mission", "leave", "ridge", "ben", "--yes")
    if not control:
        if how != "link_drops":
            net.nodes.freeze("west-0")
        hq.follow()
        need(wait_for(lambda: any(it.waits_for == "custodians" for it in hq.outbox()), 30, 0.01), "hq did not ask")
        time.sleep(0.3)
        for path in paths.values():
            path.cut()
        hq.go_offline()
        if how != "link_drops":
            net.nodes.thaw("west-0")
    time.sleep(3)
    net.op("mission", "join", "ridge", "ben")
    time.sleep(3)
    for path in paths.values():
        path.mend()
    hq.sync(seconds(30))
    told, got = ben(hq, order), net.recv("ben").texts
    if control or told not in ENDED:
        assert (told, got) == (State.ACCEPTED, ["hold the bridge"])
    else:
        assert not got
    need(net.recv("ana").texts == ["hold the bridge"], "ana has no order")
    hq.send_to_mission("ridge", b"welcome back", HOUR)
    hq.sync(seconds(30))
    assert net.recv("ben").texts == ["welcome back"]
