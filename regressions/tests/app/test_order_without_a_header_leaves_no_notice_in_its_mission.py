"""An order that every relay has lost leaves a notice in its sender's conversation, and the mission's shows no gap.

Cause: only a bundle's header names its mission, and `History::add_notice` (crates/app/src/history.rs) took a notice
without one for a direct message's. Control: the relays lose nothing.
"""

import time

import pytest

from harness.browser import team
from harness.command import need

DOUBT = "It is not known whether that concerns this mission."


@pytest.mark.bug("app-780")
@pytest.mark.parametrize("talk", ["all", "announce"])
def test_a_lost_order_leaves_a_notice_in_its_mission_and_in_no_other(deploy, control, talk):
    net, ana = team(deploy, talk=talk)
    net.add("medic", mission="clinic")
    net.op("mission", "join", "clinic", "ana")
    net.op("mission", "set", "clinic", "--talk", "all")
    ana.expect("clinic")
    ana.go_offline()
    relays = net.nodes.relays
    net.nodes.snapshot(*relays)
    net.dev("hq", "send", "--mission", "ridge", "Go south")
    if not control:
        net.nodes.kill(*relays)
        net.nodes.put_back(*relays)
        net.nodes.start(*relays)
        net.settle()
    need(net.send("hq", "ana", "Call me").last["state"] == "accepted", "it was not accepted")
    ana.come_online()
    ana.expect("Call me")

    assert "ridge" in ana.rows()
    ana.open("ridge")
    assert ana.shows("Go south" if control else f"Messages: 1. {DOUBT}", where=".thread"), ana.text()
    ana.open("hq")
    assert ("Something that hq sent will not come" in ana.text(".thread")) != control
    assert DOUBT not in ana.text(".thread")
    ana.open("clinic")
    assert "hq" not in ana.text(".thread")


@pytest.mark.bug("app-780")
def test_an_expired_order_before_an_expired_message_leaves_a_notice_in_its_mission(deploy, control):
    """Relays keep only the last header. Control: the order is the last."""
    net, ana = team(deploy)
    ana.go_offline()
    recipients = [("--mission", "ridge"), ("--to", "ana")]
    for to in reversed(recipients) if control else recipients:
        net.dev("hq", "send", *to, "--valid-for", "8s", "Go south")
    time.sleep(20)
    net.send("hq", "ana", "Call me")
    ana.come_online()
    ana.expect("Call me")
    ana.open("ridge")
    assert ana.shows("Something that hq sent waited too long", 5, ".thread"), ana.text()
