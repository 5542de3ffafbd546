"""With failover on, reports that the disk has lost while their sender is suspended."""

import os

import pytest
from postern import Outgoing

from harness.command import MIB, need
from harness.library import HOUR, accepted, events, load, seconds

open_bug = pytest.mark.open_bug

DIES = """
device = postern.Device.load(sys.argv[1])
assert device.sync(timedelta(seconds=60)).is_done()
os.kill(os.getpid(), signal.SIGKILL)
"""


def lose_reports(net, count, size):
    net.team("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    ana = load(net, "ana")
    reports = [Outgoing(to=["hq"], payload=os.urandom(size), valid_for=HOUR) for _ in range(count)]
    accepted(ana, ana.send_all(reports)[-1])
    ana.close()
    net.app("hq", DIES)
    sides = list(net.home("hq").glob("*.side-*"))
    need(sides, "no side file")
    for side in sides:
        side.unlink()
    return load(net, "hq")


def collect(hq, syncs, budget=None):
    """The numbers of the bundles that come."""
    numbers = []
    for _ in range(syncs):
        hq.sync(seconds(10), budget)
        items = [it for it in events(hq) if it.is_bundle() or it.is_skipped()]
        if items:
            hq.confirm(items[-1].number)
        numbers += [it.number for it in items if it.is_bundle()]
    return numbers


def collect_during_a_hold(net, hq):
    net.op("suspend", "--device", "ana", "--yes")
    intact = collect(hq, 4, 50_000)
    net.op("resume", "--device", "ana", "--yes")
    return intact


@open_bug("phone-53")
@pytest.mark.heavy
def test_budgets_fetch_lost_reports_after_a_hold(net, control):
    hq = lose_reports(net, 30, 70_000)
    intact = [] if control else collect_during_a_hold(net, hq)
    assert len(intact + collect(hq, 200, 50_000)) == 30


@open_bug("phone-54")
def test_a_lost_report_keeps_its_number_through_a_hold(net, control):
    hq = lose_reports(net, 1, MIB)
    if not control:
        collect_during_a_hold(net, hq)
    assert collect(hq, 4) == [1]
