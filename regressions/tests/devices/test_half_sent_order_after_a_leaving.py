"""An order is half sent when its edge stops taking orders for the mission. Its sender then fills the position with the
header alone, and has nothing blocked, since another copy of it may have had the order accepted.
"""

import time

import pytest

from harness.command import need
from harness.library import HOUR, events, load, seconds
from harness.links import Paths, route_to_authority
from harness.missions import fleet


def half_send(hq, mission):
    hq.sync(seconds(10))
    sent = hq.send([], bytes(200_000), HOUR, mission=mission)
    hq.sync(seconds(10), 30_000)
    need(hq.deliveries(sent.id)[0].state.name == "QUEUED", "the order has left already")
    return sent


def lose_and_regain_the_lead(net, connects):
    net.team("hq", "ben")
    fleet(net, "hq")
    hq = load(net, "hq")
    sent = half_send(hq, "everyone")
    hq.close()
    net.copy("hq", "backup")
    net.op("mission", "join", "everyone", "hq", "--no-lead", "--yes")
    time.sleep(2)
    if connects:
        net.dev("hq", "recv", "--follow", "--timeout", "3s", must=False)
    net.op("mission", "join", "everyone", "hq", "--lead", "--yes")
    time.sleep(2)
    return sent


@pytest.mark.bug("truth-832")
def test_an_order_that_a_backup_calls_accepted_comes(net, control):
    sent = lose_and_regain_the_lead(net, connects=not control)
    hq = load(net, "backup")
    hq.sync(seconds(20))

    state = hq.deliveries(sent.id)[0].state.name
    heard = net.recv("ben")
    need(state == "ACCEPTED" if control else state != "QUEUED", f"the order is {state}")
    assert state != "ACCEPTED" or heard.bundles, f"it is {state}, and ben hears {heard.of('skipped')}"


@pytest.mark.bug("truth-831")
def test_it_is_not_called_cancelled_once_its_sender_leads_again(net, control):
    lose_and_regain_the_lead(net, connects=not control)
    net.dev("hq", "recv", "--follow", "--timeout", "3s", must=False)

    heard = net.recv("ben")
    reasons = [notice["reason"] for notice in heard.of("skipped")]
    need(heard.bundles or reasons, "ben has heard nothing of the order")
    assert "cancelled" not in reasons, f"ben hears {reasons} of an order that nobody cancelled"


@pytest.mark.bug("truth-831")
def test_nor_by_a_relay_that_has_yet_to_hear_of_the_leaving(net, control):
    lagging = ("north-0", "south-0")
    to_authority = route_to_authority(net, *lagging)
    net.team("hq", "ben")
    net.grant("hq", "ben")
    hq, ben = load(net, "hq", hqs_paths := Paths(net)), load(net, "ben", bens_paths := Paths(net))
    half_send(hq, "ridge")
    for relay in lagging:
        hqs_paths[net.nodes[relay].address].cut()
    bens_paths[net.nodes["west-0"].address].cut()
    ben.follow()
    time.sleep(2)

    for path in [] if control else to_authority:
        path.stall()
    net.op("mission", "leave", "ridge", "ben", "--yes", "--timeout", "2s", must=False)
    time.sleep(1)
    hq.sync(seconds(4))
    for path in to_authority:
        path.mend()
    time.sleep(3)

    reasons = [event.reason for event in events(ben) if event.is_skipped()]
    assert "cancelled" not in reasons, f"ben hears {reasons} of an order that nobody cancelled"


@pytest.mark.bug("truth-900")
def test_nor_does_a_backup_that_sends_it_anew_after_the_notice_call_it_accepted(net, control):
    """The backup is from before the order had left, and so has a branch of its own. Control: hq stays offline."""
    net.team("hq", "ben")
    fleet(net, "hq")
    hq = load(net, "hq")
    hq.sync(seconds(10))
    sent = hq.send([], bytes(200_000), HOUR, mission="everyone")
    hq.close()
    net.copy("hq", "backup")
    hq = load(net, "hq")
    hq.sync(seconds(10), 30_000)
    need(hq.deliveries(sent.id)[0].state.name == "QUEUED", "the order has left already")
    hq.close()
    net.op("mission", "join", "everyone", "hq", "--no-lead", "--yes")
    time.sleep(2)
    if not control:
        net.dev("hq", "recv", "--follow", "--timeout", "3s", must=False)
        need(net.recv("ben").of("skipped"), "ben has had no notice")
    net.op("mission", "join", "everyone", "hq", "--lead", "--yes")
    time.sleep(2)

    hq = load(net, "backup")
    hq.sync(seconds(20))
    state = hq.deliveries(sent.id)[0].state.name
    need(state == "ACCEPTED" if control else state != "QUEUED", f"the order is {state}")
    assert state != "ACCEPTED" or net.recv("ben").bundles, "the order is accepted, and never comes"
