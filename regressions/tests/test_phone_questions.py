"""What a phone has to ask gets its share of a byte budget, however much mail waits."""

import os
import time

import pytest
from postern import Outgoing

from harness.command import need
from harness.library import HOUR, accepted, events, load, seconds, send_recorded

pytestmark = pytest.mark.bug("phone-107")
budgets = pytest.mark.parametrize("budget", [20_000, 2_000])


def fall_behind(net, count):
    hq = load(net, "hq")
    hq.sync(seconds(20))
    hq.send_all([Outgoing(to=["ana"], payload=os.urandom(1_000), valid_for=HOUR) for _ in range(count)])
    need(hq.sync(seconds(60)).is_done(), "no backlog")


def state_after_syncs(ana, sent, budget):
    collected = []
    for _ in range(10):
        ana.sync(seconds(20), budget)
        collected += [it.number for it in events(ana) if it.is_bundle()]
    assert collected, "mail has had no turn"
    return ana.deliveries(sent.id)[0].state.name


@budgets
def test_a_report_to_a_new_contact_gets_its_turn(net, control, budget):
    net.pair("hq", "ana")
    net.add("medic")
    ana = load(net, "ana")
    ana.sync(seconds(10))
    net.grant("ana", "medic")
    time.sleep(2)
    fall_behind(net, 3 if control else 1_000)
    assert state_after_syncs(ana, ana.send(["medic"], b"two wounded", HOUR), budget) == "ACCEPTED"


@budgets
def test_a_keyed_bundle_with_failover_gets_its_turn(net, control, budget):
    net.team("hq", "ana")
    ana = load(net, "ana")
    ana.set_failover(True)
    ana.sync(seconds(10))
    fall_behind(net, 3 if control else 1_000)
    sent = send_recorded(net, ana, "report 1", ["hq"], b"two wounded", ana.time() + 3_600_000)
    assert state_after_syncs(ana, sent, budget) == "ACCEPTED"


@budgets
@pytest.mark.parametrize("outcome", ["DELIVERED", "EXPIRED", "WITHHELD", "NO_GRANT"])
def test_an_outcome_gets_its_turn(net, control, budget, outcome):
    net.team("hq", "ana", "ben")
    ana = load(net, "ana")
    ana.sync(seconds(10))
    to = "nobody" if outcome == "NO_GRANT" else "ben"
    sent = ana.send([to], b"position", seconds(6) if outcome == "EXPIRED" else HOUR)
    if to == "ben":
        accepted(ana, sent)
    ana.go_offline()
    if outcome == "DELIVERED":
        net.recv("ben")
    elif outcome == "WITHHELD":
        net.op("revoke", "--edge", "ana:ben", "--yes")
    fall_behind(net, 3 if control else 1_000)
    time.sleep(9 if outcome == "EXPIRED" else 3)
    assert state_after_syncs(ana, sent, budget) == outcome
