"""One custodian is dead, and a second fault follows. The running relays have every bundle, and had time to prove it.

Promise: docs/relays.md says which combinations of faults force a wait, and these are not among them.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.links import route, route_to_authority

ORDERS = "hold the ridge"


def custodians(net):
    return [custodian["relay"] for custodian in net.op("why", "ana", "ben").last["custodians"]]


def is_served(net):
    collected = net.recv("ben", "15s")
    return (collected.code, collected.texts) == (0, [ORDERS])


@pytest.mark.bug("custody-1040")
def test_a_survivor_that_is_cut_from_the_authority_stands_in_for_the_other(deploy, control):
    # Most relays must be heard for any change of the placement.
    net = deploy(partitions=4, per_zone=2)
    net.pair("ana", "ben")
    dead, stale, wiped = custodians(net)
    paths = route_to_authority(net, stale)
    net.send("ana", "ben", ORDERS)
    for path in [] if control else paths:
        path.cut()
    net.nodes.kill(dead)
    time.sleep(9)
    net.nodes.wipe(wiped)
    net.nodes.start(wiped)
    assert is_served(net)


@pytest.mark.bug("custody-1041")
def test_a_relay_that_has_yet_to_refill_does_without_one_that_dies(deploy, control):
    net = deploy(partitions=4)
    net.pair("ana", "ben")
    [path] = route(net, "north-0", ["south-0"])
    net.send("ana", "ben", ORDERS)
    # North cannot refill from south, as if that took long.
    path.cut()
    net.nodes.wipe("north-0")
    net.nodes.start("north-0")
    need(wait_for(lambda: net.relay("north-0")["checkpoint_age_ms"] is not None, 30), "north gets no lease")
    time.sleep(5)
    if control:
        path.mend()
    else:
        net.nodes.kill("south-0")
    assert is_served(net)


@pytest.mark.bug("custody-1042")
def test_a_dead_relays_seats_are_lent_and_come_back_with_nothing_copied(deploy, control):
    net = deploy(partitions=4, per_zone=2)
    net.pair("ana", "ben")
    net.send("ana", "ben", ORDERS)
    before = custodians(net)
    if not control:
        net.nodes.kill(before[0])
        assert wait_for(lambda: custodians(net)[0] != before[0], 35), "no heir is seated"
        heir = custodians(net)[0]
        assert wait_for(lambda: "take the new mail" in net.advice(), 10), net.advice()
        net.nodes.start(before[0])
        assert wait_for(lambda: custodians(net) == before, 20), "the seat does not come back"
        assert net.relay(heir)["repaired"] == 0
    net.settle()
    assert is_served(net)
