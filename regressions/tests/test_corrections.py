"""An order is corrected at once, 30 s after the last reading of the time. In a control a second passes between them."""

import time

import pytest

from harness.command import need
from harness.library import HOUR, accepted, load, seconds, send_recorded


def came(net, who):
    got = net.recv(who)
    return [(text[:16], bool(it.get("late"))) for text, it in zip(got.texts, got.bundles, strict=True)]


def set_up(net):
    """hq may write to ben, who is not in `dam` yet."""
    net.team("hq", "ana", "ben")
    net.op("mission", "set", "dam", "--talk", "all")
    net.op("mission", "join", "dam", "hq", "ana")
    time.sleep(1)
    net.recv("hq")


@pytest.mark.bug("truth-132")
def test_a_standbys_repeat_is_late_behind_its_correction(net, control):
    set_up(net)
    net.op("mission", "join", "dam", "ben")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    hq = load(net, "hq")
    hq.sync(seconds(20))
    time.sleep(30)
    until = hq.time() + 3_600_000
    ticket = hq.prepare_for_mission("dam", b"open the gates", until)
    time.sleep(1 if control else 0.05)
    send_recorded(net, hq, "18", ["ben"], b"do NOT open", until)
    hq.sync(seconds(20))
    hq.close()
    need(came(net, "ben") == [("do NOT open", False)], "no correction")
    standby = load(net, "standby")
    standby.sync(seconds(20))
    accepted(standby, standby.send_prepared(ticket.text, b"open the gates"))
    standby.sync(seconds(20))
    assert came(net, "ben") == [("open the gates", True)]


def queue_both_and_back_up(net, control, to, padding=0):
    set_up(net)
    hq = load(net, "hq")
    hq.sync(seconds(20))
    time.sleep(30)
    order = hq.send_to_mission("dam", b"open the gates", HOUR)
    time.sleep(1 if control else 0.05)
    correction = hq.send([to], b"do NOT open them" + b" " * padding, HOUR)
    hq.close()
    net.copy("hq", "backup")
    return load(net, "hq"), order, correction


@pytest.mark.bug("truth-132")
def test_a_backups_order_is_late_behind_its_correction(net, control):
    hq, _, _ = queue_both_and_back_up(net, control, "ben")
    hq.sync(seconds(20))
    hq.close()
    need(came(net, "ben") == [("do NOT open them", False)], "no correction")
    net.op("mission", "join", "dam", "ben")
    time.sleep(4)
    load(net, "backup").sync(seconds(20))
    assert came(net, "ben") == [("open the gates", True)]


@pytest.mark.bug("truth-132")
def test_a_backups_newest_bundle_is_not_late(net, control):
    hq, order, correction = queue_both_and_back_up(net, control, "ana", 200_000)
    while hq.deliveries(order.id)[0].state.name == "QUEUED":
        hq.sync(seconds(10), 10_000)
    need(hq.deliveries(correction.id)[0].state.name == "QUEUED", "both have left")
    hq.close()
    need(came(net, "ana") == [("open the gates", False)], "no order")
    load(net, "backup").sync(seconds(20))
    assert came(net, "ana") == [("do NOT open them", False)]
