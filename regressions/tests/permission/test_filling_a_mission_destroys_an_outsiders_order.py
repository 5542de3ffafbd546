"""A dispatch server that is no member commands a mission by explicit grants, and its order is accepted. The mission is
then given `--members`. Nobody has left and no edge has ended, but the order is destroyed as `not_member`.

Cause: a grant lists a filled mission only if its sender leads it. `Gate::check_order` in crates/gate/src/check.rs takes
an order that its grant no longer lists for one whose joining a restore has lost. `not_led` saves only members' orders.
"""

import time

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, order_gets_to


@pytest.mark.bug("permit-713")
def test_an_accepted_order_outlasts_the_filling_of_its_mission(net, control):
    net.add("desk", mission="staff")
    net.add("ben")
    net.op("mission", "set", "valley", "--talk", "announce")
    net.op("mission", "join", "valley", "ben")
    net.grant("desk", "ben")
    time.sleep(1)
    net.recv("desk")
    need(net.order("desk", "valley", "Leave the valley").last["state"] == "accepted", "the order was not accepted")

    net.op("mission", "set", "valley", "--talk", "announce", *([] if control else ["--members", "all"]))
    time.sleep(2)

    heard = net.recv("ben")
    assert heard.texts == ["Leave the valley"], f"ben hears {heard.of('skipped')}"


@pytest.mark.bug("permit-713")
def test_the_order_stays_an_outsiders_and_is_the_last(net):
    """The two share another mission, so the grant does not call desk an outsider to all of ben's."""
    net.enrol("device,mission,id,zone", "desk,staff,E100,south", "ben,staff,E341,north")
    net.op("mission", "set", "valley", "--talk", "announce")
    net.op("mission", "join", "valley", "ben")
    net.grant("desk", "ben")
    time.sleep(1)
    net.recv("desk")
    need(net.order("desk", "valley", "Leave the valley").last["state"] == "accepted", "the order was not accepted")

    net.op("mission", "set", "valley", "--talk", "announce", "--members", "zone:north")
    time.sleep(2)

    heard = net.recv("ben")
    assert heard.texts == ["Leave the valley"] and not heard.bundles[0].get("mission"), heard
    assert not order_gets_to(net, "desk", "valley", "ben")


@pytest.mark.bug("permit-713")
def test_the_order_outlasts_its_recipients_time_in_another_zone(net, control):
    """Control: ben stays in his zone."""
    head, desk = "device,mission,id,zone", "desk,staff,E100,south"
    net.enrol(head, desk, "ben,staff;valley,E341,north")
    net.op("mission", "set", "valley", "--talk", "announce")
    net.grant("desk", "ben")
    time.sleep(1)
    net.recv("desk")
    need(net.order("desk", "valley", "Leave the valley").last["state"] == "accepted", "the order was not accepted")

    net.op("mission", "set", "valley", "--talk", "announce", "--members", "zone:north")
    for zone in ["north"] if control else ["north", "west", "north"]:
        net.sync(head, desk, f"ben,staff,E341,{zone}", options=ANY_NUMBER)
    time.sleep(2)

    heard = net.recv("ben")
    assert heard.texts == ["Leave the valley"], f"ben hears {heard.of('skipped')}"
    assert not heard.bundles[0].get("mission")
