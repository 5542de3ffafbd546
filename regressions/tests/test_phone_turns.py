"""Whose turn it is, when a budget or a timeout ends every link early."""

import os
import time

import pytest

from harness.command import need
from harness.library import HOUR, events, load, seconds
from harness.links import Paths

bug = pytest.mark.bug


def sync_until_done(device, budget, syncs_max):
    for _ in range(syncs_max):
        is_done = device.sync(seconds(20), budget).is_done()
        events(device)
        if is_done:
            return True
    return False


def state(device, sent):
    return device.deliveries(sent.id)[0].state.name


def strand(net, device, names, size, *, closes):
    if closes:
        net.op("suspend", "--yes", "--edge", *(f"ana:{name}" for name in names))
    return [device.send([name], os.urandom(size), HOUR) for name in names]


@bug("phone-63")
@pytest.mark.parametrize(
    ("edges", "stuck_bytes", "report_bytes", "budget"),
    [
        (1, 100, 50_000, 10_000),
        (1, 1_000, 500_000, 16_000),
        (1, 15_000, 50_000, 20_000),
        (6, 15_000, 50_000, 100_000),
        (12, 15_000, 50_000, 3_000),
        (12, 40_000, 50_000, 1),
    ],
)
def test_closed_edges_stop_no_other_under_a_budget(net, control, edges, stuck_bytes, report_bytes, budget):
    others = [f"b{n}x" for n in range(edges)]
    net.team("ana", "hq", *others)
    ana = load(net, "ana")
    ana.sync(seconds(20))
    strand(net, ana, others, stuck_bytes, closes=not control)
    ana.send(["hq"], os.urandom(report_bytes), HOUR)
    ana.send(["hq"], b"need water", HOUR)
    assert sync_until_done(ana, budget, 150)
    assert len(net.recv("hq").bundles) == 2


@bug("phone-63")
def test_an_expired_text_for_a_leaver_stops_no_other_edge(net, control):
    net.team("ana", "hq", "ben")
    ana = load(net, "ana")
    ana.send(["ben"], b"see you at the depot", seconds(5))
    if not control:
        net.op("mission", "leave", "ridge", "ben", "--yes")
    time.sleep(8)
    ana.sync(seconds(20))
    ana.send(["hq"], os.urandom(50_000), HOUR)
    assert sync_until_done(ana, 16_000, 30)
    assert len(net.recv("hq").bundles) == 1


@bug("phone-63")
def test_closed_edges_stop_no_other_on_a_slow_link(net, control):
    others = [f"b{n}x" for n in range(6)]
    net.team("ana", "hq", *others)
    ana = load(net, "ana", Paths(net, bytes_per_second=6_000))
    ana.sync(seconds(30))
    strand(net, ana, others, 15_000, closes=not control)
    report = ana.send(["hq"], os.urandom(10_000), HOUR)
    assert any(ana.sync(seconds(10)) and state(ana, report) != "QUEUED" for _ in range(10))


@bug("phone-63")
def test_a_text_before_each_sync_holds_up_no_report_receipt_or_reopened_edge(net, control):
    net.team("ana", "hq", "ben", "cy")
    ana = load(net, "ana")
    ana.sync(seconds(20))
    [stuck] = strand(net, ana, ["ben"], 15_000, closes=not control)
    report = ana.send(["cy"], os.urandom(50_000), HOUR)

    def comes_to(sent, wanted):
        for _ in range(40):
            ana.send(["hq"], b"position", HOUR)
            ana.sync(seconds(20), 10_000)
            if state(ana, sent) == wanted:
                return True
        return False

    assert comes_to(report, "ACCEPTED")
    net.recv("cy")
    assert comes_to(report, "DELIVERED")
    if not control:
        net.op("resume", "--yes", "--edge", "ana:ben")
    assert comes_to(stuck, "ACCEPTED")


@bug("phone-66")
@pytest.mark.parametrize("budget", [1_500, 2_500])
def test_outcomes_of_expired_bundles_come_on_a_budget(net, control, budget):
    peers, away = [f"p{n}x" for n in range(6)], ["awayA", "awayB", "awayC"]
    net.team("hq", *away, *peers)
    hq = load(net, "hq", Paths(net, delay=0.005))
    for _ in range(6):
        for valid_for in (seconds(6), seconds(6), HOUR):
            hq.send(peers, b"short", valid_for)
        hq.sync(seconds(20))
    hq.send(away, b"its receipt is owed", HOUR)
    hq.sync(seconds(20))
    time.sleep(9)
    for name in peers + away * control:
        net.recv(name)
    # Each call has the answer for at least one of the 72 copies.
    assert sync_until_done(hq, budget, 100)
    assert not any(it.waits_for == "custodians" for it in hq.outbox())


@bug("phone-68")
@pytest.mark.parametrize("budget", [1, 3_000])
def test_small_budgets_get_done_though_cancellations_have_no_answer(net, control, budget):
    net.team("hq", "ana")
    hq = load(net, "hq")
    sent = [hq.send(["ana"], b"move at dawn", HOUR) for _ in range(10)]
    need(hq.sync(seconds(20)).is_done(), "not accepted")
    net.nodes.stop(next(iter(net.nodes.relays)))
    for each in sent:
        hq.cancel(each.id, seconds(0))
    hq.go_offline()
    assert sync_until_done(hq, None if control else budget, 25)
