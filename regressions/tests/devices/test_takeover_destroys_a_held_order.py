"""A standby's repeat of a ticket destroys the order that its primary has had accepted.

That happens while a member is out of the mission or off the roster, where the order is only held for his return, and
after a filled mission has changed its lead, where it is not even held. A sender's backup does the same.

Cause: the standby takes its copy for one that never left. As its grant takes no orders for the mission now, it has the
custodians block the bundle by its id (`takes_back` in crates/device-core/src/outbox/fate/vouching.rs). They do so
though it is accepted.
"""

import time

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, fleet

ROSTER = ("device,mission,lead", "hq,ridge,yes", "ana,ridge,", "ben,ridge,")
ORDER = "Hold the bridge"


def with_an_accepted_order(net, mission):
    net.enrol(*ROSTER)
    net.op("mission", "set", "ridge", "--talk", "leads")
    if mission == "everyone":
        fleet(net, "hq")
    time.sleep(1)
    net.recv("hq")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    sent = net.send_recorded("hq", "order", ORDER, "--mission", mission, "--valid-for", "1h")
    need({"to": "ben", "state": "accepted"} in sent.last["recipients"], "the order was not accepted")


def repeat(net, server):
    """Steps 2 and 4 of a takeover."""
    time.sleep(2)
    net.recv(server)
    told = net.send_recorded(server, "order", ORDER, timeout="5s", must=False).last["recipients"]
    net.dev(server, "recv", "--follow", "--timeout", "2s", must=False)
    return told


@pytest.mark.bug("custody-712")
def test_a_takeover_keeps_the_order_that_is_held_for_a_leaver(net, control):
    with_an_accepted_order(net, "ridge")
    net.sync(*ROSTER[:-1], options=ANY_NUMBER)
    told = repeat(net, "hq" if control else "standby")
    net.sync(*ROSTER, options=["--same-people"])
    time.sleep(2)

    heard = net.recv("ben")
    assert heard.texts == [ORDER], f"ben hears {heard.of('skipped')}, and the server {told}"
    later = net.recv("ben")
    assert not later.texts
    assert all(it["reason"] == "branched" for it in heard.of("skipped") + later.of("skipped"))


@pytest.mark.bug("custody-712")
def test_a_takeover_keeps_a_former_leads_order(net, control):
    with_an_accepted_order(net, "everyone")
    net.op("mission", "join", "everyone", "hq", "--no-lead", "--yes")
    told = repeat(net, "hq" if control else "standby")

    heard = net.recv("ben")
    assert heard.texts == [ORDER], f"ben hears {heard.of('skipped')}, and the server {told}"
    later = net.recv("ben")
    assert not later.texts
    assert all(it["reason"] == "branched" for it in heard.of("skipped") + later.of("skipped"))
