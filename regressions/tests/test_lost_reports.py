"""A server with failover on, whose disk loses reports before they are confirmed."""

import os
import time

import pytest
from postern import Outgoing

from harness.command import MIB, need
from harness.library import HOUR, accepted, bundles, load, seconds

bug = pytest.mark.bug

COLLECTS_AND_DIES = """
device = postern.Device.load(sys.argv[1])
assert device.sync(timedelta(seconds=60)).is_done()
os.kill(os.getpid(), signal.SIGKILL)
"""


def primary(net):
    net.team("hq", "ana", "ben")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")


def side_files(net):
    return list(net.home("hq").glob("*.side-*"))


def lose_side_files(net):
    need(side_files(net), "no side file")
    for side in side_files(net):
        side.unlink()


def ids(*answers):
    return [it["id"] for answer in answers for it in answer.bundles]


@bug("phone-48")
@pytest.mark.parametrize("collector", ["hq", "standby"])
def test_a_lost_report_outlasts_its_senders_suspension(net, control, collector):
    primary(net)
    sent = [net.send_bytes("ana", "hq", 2 * MIB).last["id"] for _ in range(2)]
    after = net.send("ana", "hq", "after").last["id"]
    net.app("hq", COLLECTS_AND_DIES)
    lose_side_files(net)
    if control:
        assert ids(net.recv("hq")) == [*sent, after]
        return
    net.op("suspend", "--device", "ana", "--yes")
    other = net.send("ben", "hq", "all well").last["id"]
    time.sleep(2)
    assert ids(net.recv("hq"), net.recv("hq")) == [after, other]
    net.op("resume", "--device", "ana", "--yes")
    time.sleep(2)
    assert ids(net.recv(collector), net.recv(collector)) == (sent if collector == "hq" else [*sent, after])
    assert net.outcomes("ana", sent[0], 20, ["delivered"])[-1:] == ["delivered"]


@bug("phone-50")
def test_one_link_fetches_all_lost_reports(net, control):
    primary(net)
    ana, reports = load(net, "ana"), [os.urandom(70_000) for _ in range(100)]
    accepted(ana, ana.send_all([Outgoing(to=["hq"], payload=it, valid_for=HOUR) for it in reports])[-1])
    net.app("hq", COLLECTS_AND_DIES)
    if not control:
        lose_side_files(net)
    hq, got = load(net, "hq"), []
    for _ in range(3):
        hq.sync(seconds(60))
        got += bundles(hq)
    assert [it.payload for it in got] == reports


@bug("phone-52")
def test_budgets_fetch_a_lost_report_behind_unconfirmed_ones(net, control):
    primary(net)
    ana, reports = load(net, "ana"), [*(os.urandom(2000) for _ in range(100)), os.urandom(2 * MIB)]
    accepted(ana, ana.send_all([Outgoing(to=["hq"], payload=it, valid_for=HOUR) for it in reports])[-1])
    net.app("hq", COLLECTS_AND_DIES)
    if not control:
        lose_side_files(net)
    hq, got = load(net, "hq"), []
    for _ in range(150):
        hq.sync(seconds(20), 50_000)
        got += bundles(hq)
    assert [it.payload for it in got] == reports
