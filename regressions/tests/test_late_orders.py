"""Orders that are on their way while something changes."""

import time

import pytest

from harness.command import CURRENT, Answer, need
from harness.machines import Machines
from harness.radio import Radio

bug = pytest.mark.bug


@bug("truth-70")
def test_no_relay_hands_a_bundle_over_after_maybe(deploy, control):
    """Control: an operator suspends the edge too, which shows that the fence can take these bytes back."""
    net = deploy(init=False)
    radio = Radio(net, 0.05)
    net.init(partitions=8)
    net.found()
    net.first_relays([f"{zone}-0" for zone in ("north", "south", "west")])
    net.pair("hq", "ben", zone="north")
    with (net.root / "out").open("w") as out:
        words = ("--json", "--home", net.home("ben"), "recv", "--follow", "--timeout", "15s")
        app = net.spawn("ben", *radio.there, CURRENT, *words, out=out)
    time.sleep(3)
    radio.is_dark = True
    sent = net.send("hq", "ben", "attack").last["id"]
    # On a busy machine the phone may not have connected yet.
    need(net.dev("hq", "cancel", sent, must=False).last["state"] in ("maybe", "cancelled"), "another answer")
    if control:
        net.op("suspend", "--edge", "hq:ben", "--yes")
    time.sleep(1.5)
    radio.is_dark = False
    app.wait(40)
    assert Answer(0, (net.root / "out").read_text()).texts == []


@bug("permit-68")
def test_a_released_order_keeps_its_mission_when_its_recipient_returns(net, control):
    """Control: the sender's phone is not replaced."""
    disks = Machines(net, *net.nodes.relays)
    for relay in net.nodes.relays:
        net.nodes.restart(relay)
        time.sleep(1)
        net.settle()
    net.team("ana", "ben")
    net.order("ana", "ridge", "hold the bridge")
    net.op("mission", "leave", "ridge", "ben", "--yes")
    ben = net.spawn_dev("ben", "recv", "--follow", "--timeout", "14s")
    time.sleep(2)
    if not control:
        net.replace_phone("ana", "ana2", "--broken")
    time.sleep(2)
    # It only widens the race.
    disks.delay_syncs(1)
    net.op("mission", "join", "ridge", "ben")
    got = Answer(0, ben.communicate()[0].decode()).bundles or net.recv("ben").bundles
    assert [it.get("mission") for it in got] == ["ridge"]
