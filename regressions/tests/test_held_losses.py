"""With failover on, reports that the disk has lost while their sender is suspended."""

import os

import pytest
from postern import Outgoing

from harness.command import MIB, need
from harness.library import HOUR, accepted, events, load, seconds

bug = pytest.mark.bug

DIES = """
device = postern.Device.load(sys.argv[1])
assert device.sync(timedelta(seconds=60)).is_done()
os.kill(os.getpid(), signal.SIGKILL)
"""
HANDLES_AND_DIES = DIES.replace("os.kill", "device.next_events(timedelta(0))\nos.kill")


def lose_reports(net, count, size, application=DIES):
    net.team("hq", "ana", "ben")
    net.dev("hq", "settings", "--failover", "on")
    ana = load(net, "ana")
    reports = [Outgoing(to=["hq"], payload=os.urandom(size), valid_for=HOUR) for _ in range(count)]
    accepted(ana, ana.send_all(reports)[-1])
    ana.close()
    net.app("hq", application)
    sides = list(net.home("hq").glob("*.side-*"))
    need(sides, "no side file")
    for side in sides:
        side.unlink()
    return load(net, "hq")


def collect(hq, syncs, budget=None, timeout=10):
    """The numbers of the bundles that come."""
    numbers = []
    for _ in range(syncs):
        hq.sync(seconds(timeout), budget)
        items = [it for it in events(hq) if it.is_bundle() or it.is_skipped()]
        if items:
            hq.confirm(items[-1].number)
        numbers += [it.number for it in items if it.is_bundle()]
    return numbers


def collect_during_a_hold(net, hq, syncs=4, timeout=10):
    net.op("suspend", "--device", "ana", "--yes")
    intact = collect(hq, syncs, 50_000, timeout)
    net.op("resume", "--device", "ana", "--yes")
    return intact


@bug("phone-53")
@pytest.mark.heavy
def test_budgets_fetch_lost_reports_after_a_hold(net, control):
    hq = lose_reports(net, 30, 70_000)
    intact = [] if control else collect_during_a_hold(net, hq)
    assert len(intact + collect(hq, 200, 50_000)) == 30


@bug("phone-54")
def test_a_lost_report_keeps_its_number_through_a_hold(net, control):
    hq = lose_reports(net, 1, MIB)
    if not control:
        collect_during_a_hold(net, hq)
    assert collect(hq, 4) == [1]


@bug("phone-54")
@pytest.mark.parametrize("confirms_at_start", [False, True])
def test_a_handled_report_keeps_its_number_though_other_mail_waits(net, control, confirms_at_start):
    hq = lose_reports(net, 1, MIB, HANDLES_AND_DIES)
    net.send("ben", "hq", "all well")
    if confirms_at_start:
        hq.confirm(1)
    during = [] if control else collect_during_a_hold(net, hq, 2, 2)
    assert during + collect(hq, 4) == ([2] if confirms_at_start else [1, 2])
    assert control or during == ([2] if confirms_at_start else [])
