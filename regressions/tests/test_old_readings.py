"""A process that starts from a saved reading of the time, which has to age first."""

import time

import pytest

from harness.command import need, sleep_until
from harness.library import accepted, load, seconds, send_recorded


@pytest.mark.bug("truth-101")
@pytest.mark.heavy
def test_a_repeat_behind_an_order_from_a_new_process_is_late(net, control):
    """Control: the overruling order comes from the process that is connected."""
    servers, until = range(3), int(time.time()) + 3600
    for n in servers:
        net.add(f"hq{n}", f"ana{n}", mission=f"m{n}")
        net.add(f"ben{n}", mission=f"m{n}")
        net.op("mission", "set", f"m{n}", "--talk", "all")
        net.dev(f"hq{n}", "settings", "--failover", "on")
        net.recv(f"hq{n}")
        net.copy(f"hq{n}", f"standby{n}")
    time.sleep(420)
    last_words = []
    for n in servers:
        hq = load(net, f"hq{n}")
        need(hq.sync(seconds(10)).is_done(), "no sync")
        began = time.time()
        net.tickets[f"17-{n}"] = hq.prepare_for_mission(f"m{n}", b"blow the bridge", until * 1000).text
        sleep_until(began + 2)
        hq.sync(seconds(1))
        sleep_until(began + 3)
        if control:
            accepted(hq, hq.send([f"ben{n}"], b"do NOT blow the bridge", seconds(3600)))
        hq.close()
        if not control:
            net.send(f"hq{n}", f"ben{n}", "do NOT blow the bridge")
        need(net.recv(f"ben{n}").texts == ["do NOT blow the bridge"], "ben had another")
        time.sleep(4)
        net.recv(f"standby{n}")
        net.send_recorded(f"standby{n}", f"17-{n}", "blow the bridge")
        got = net.recv(f"ben{n}")
        need(got.texts == ["blow the bridge"], "no repeat")
        last_words.append(bool(got.bundles[0].get("late")))
    assert last_words == [True] * 3


@pytest.mark.bug("truth-101")
@pytest.mark.heavy
def test_a_standbys_new_order_is_not_late(net, control):
    """The standby takes over 3 s after the primary's last order. Control: it sends from a process that is connected."""
    servers = range(3)
    for n in servers:
        net.add(f"hq{n}", f"ana{n}", mission=f"m{n}")
        net.op("mission", "set", f"m{n}", "--talk", "all")
        net.dev(f"hq{n}", "settings", "--failover", "on")
        net.recv(f"hq{n}")
        net.copy(f"hq{n}", f"standby{n}")
    time.sleep(480)
    marks = []
    for n in servers:
        hq = load(net, f"hq{n}")
        need(hq.sync(seconds(10)).is_done(), "no sync")
        accepted(hq, hq.send([f"ana{n}"], b"blow the bridge", seconds(3600)))
        hq.close()
        time.sleep(3)
        if control:
            standby = load(net, f"standby{n}")
            need(standby.sync(seconds(10)).is_done(), "no sync")
            accepted(standby, standby.send([f"ana{n}"], b"do NOT blow the bridge", seconds(3600)))
        else:
            net.recv(f"standby{n}")
            net.send(f"standby{n}", f"ana{n}", "do NOT blow the bridge")
        got = net.recv(f"ana{n}")
        marks.append([(text, bool(it.get("late"))) for text, it in zip(got.texts, got.bundles, strict=True)])
    assert marks == [[("blow the bridge", False), ("do NOT blow the bridge", False)]] * 3


@pytest.mark.bug("truth-101")
@pytest.mark.heavy
def test_a_new_keyed_order_is_not_late(net, control):
    """No standby and no fault: an application's order, and then one by the command. Control: both by the former."""
    servers, until = range(3), int(time.time()) + 3600
    for n in servers:
        net.add(f"hq{n}", f"ana{n}", mission=f"m{n}")
        net.op("mission", "set", f"m{n}", "--talk", "all")
        net.dev(f"hq{n}", "settings", "--failover", "on")
        net.recv(f"hq{n}")
    time.sleep(420)
    marks = []
    for n in servers:
        hq = load(net, f"hq{n}")
        need(hq.sync(seconds(10)).is_done(), "no sync")
        accepted(hq, send_recorded(net, hq, f"17-{n}", [f"ana{n}"], b"blow the bridge", until * 1000))
        time.sleep(1)
        if control:
            accepted(hq, send_recorded(net, hq, f"18-{n}", [f"ana{n}"], b"do NOT blow the bridge", until * 1000))
        else:
            net.send_recorded(f"hq{n}", f"18-{n}", "do NOT blow the bridge", "--to", f"ana{n}")
        got = net.recv(f"ana{n}")
        marks.append([(text, bool(it.get("late"))) for text, it in zip(got.texts, got.bundles, strict=True)])
    assert marks == [[("blow the bridge", False), ("do NOT blow the bridge", False)]] * 3
