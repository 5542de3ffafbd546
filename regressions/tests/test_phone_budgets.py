"""Byte budgets, at a phone that has many questions for its relay."""

import os
import time

import pytest
from postern import Outgoing

from harness.command import need, wait_for
from harness.library import HOUR, accepted, bundles, load, seconds
from harness.links import Paths

bug = pytest.mark.bug


def metered_sync(device, budget):
    before = device.status().traffic_bytes
    synced = device.sync(seconds(20), budget)
    return synced, device.status().traffic_bytes - before


@bug("phone-46")
@pytest.mark.parametrize("budget", [1, 3_000])
def test_small_budgets_get_done_though_many_receipts_are_owed(net, control, budget):
    names = [f"p{n}" for n in range(150)]
    net.add("lead")
    net.join(net.import_devices(*(f"{name},ridge" for name in names)))
    net.grant_all([("lead", name) for name in names])
    time.sleep(1)
    net.dev("lead", "contacts")
    lead = load(net, "lead")
    order = lead.send(names, b"move at dawn", HOUR)
    need(lead.sync(seconds(30)).is_done(), "the order was not accepted")
    lead.close()
    readers = names[::15]
    need(all(net.recv(name).texts for name in readers), "the order was not collected")
    # A receipt reaches the other custodians a moment later, and the lead may ask any of them.
    unread = len(names) - len(readers)
    need(wait_for(lambda: all(it["bundles"] == unread for it in net.status()["relays"]), 30), "no receipts spread")
    for _ in range(160):
        # A phone's process seldom outlives its sync.
        lead = load(net, "lead")
        if lead.sync(seconds(20), None if control else budget).is_done():
            break
        lead.close()
    else:
        pytest.fail("never done")
    assert sum(it.state.name == "DELIVERED" for it in lead.deliveries(order.id)) == len(readers)


@bug("phone-47")
def test_questions_that_had_no_answer_keep_to_a_budget(net, control):
    net.team("hq", "ana")
    ana = load(net, "ana")
    sent = ana.send_all([Outgoing(to=["hq"], payload=b"position", valid_for=seconds(10))] * 250)
    need(ana.sync(seconds(20)).is_done(), "not accepted")
    time.sleep(12)
    need(net.recv("hq", "20s").code == 0, "the expiry was not signed for")
    time.sleep(2)
    away = [] if control else list(net.nodes.relays)[:2]
    net.nodes.stop(*away)

    def states():
        return {ana.deliveries(each.id)[0].state.name for each in sent}

    need(any(ana.sync(seconds(20)) and states() <= {"UNKNOWN", "EXPIRED"} for _ in range(5)), "no outcome")
    net.nodes.start(*away)
    net.settle()
    costs = [metered_sync(ana, 3_000)[1] for _ in range(3)]
    assert max(costs) < 3_000 + 3_000, costs


@bug("phone-39")
def test_with_failover_a_restored_senders_mail_does_not_use_up_every_budget(net, control):
    net.team("hq", "ana")
    net.send("ana", "hq", "first")
    net.copy("ana", "backup")
    for folder in ("ana", "ana" if control else "backup"):
        ana = load(net, folder)
        ana.send_all([Outgoing(to=["hq"], payload=os.urandom(2000), valid_for=HOUR) for _ in range(50)])
        need(ana.sync(seconds(30)).is_done(), "not accepted")
        ana.close()
    hq = load(net, "hq")
    hq.set_failover(True)
    assert any(hq.sync(seconds(20), byte_budget=50_000).is_done() for _ in range(40))
    assert len(bundles(hq)) == 101


@bug("phone-56")
@pytest.mark.parametrize(("count", "first_budget", "budget"), [(10, None, None), (10, None, 3_000), (2, 3_000, 3_000)])
def test_questions_that_had_no_answer_get_one_from_a_later_sync(net, control, count, first_budget, budget):
    """Nothing is asked once the relays' leases have run out, and a budget takes about that long over ten questions."""
    net.team("hq", "ana")
    ana = load(net, "ana", Paths(net, delay=0.02))
    sent = ana.send_all([Outgoing(to=["hq"], payload=b"position", valid_for=seconds(10))] * count)
    need(ana.sync(seconds(20)).is_done(), "not accepted")
    time.sleep(12)
    need(net.recv("hq", "20s").code == 0, "the expiry was not signed for")
    time.sleep(2)

    def come_to(state, budget):
        syncs = (ana.sync(seconds(20), budget) for _ in range(40))
        return any({ana.deliveries(each.id)[0].state.name for each in sent} == {state} for _ in syncs)

    if not control:
        net.nodes.freeze(*net.nodes.authorities)
        need(come_to("UNKNOWN", first_budget), "no outcome")
        net.nodes.thaw(*net.nodes.authorities)
        net.settle()
    assert come_to("EXPIRED", budget)


@bug("phone-57")
def test_each_sync_on_a_small_disk_gets_the_room_that_was_confirmed(net, control):
    net.mount(net.home("ana"), 100 if control else 10)
    net.team("hq", "ana")
    hq, ana, left = load(net, "hq"), load(net, "ana"), 300
    accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=os.urandom(70_000), valid_for=HOUR)] * left)[-1])
    for _ in range(25):
        ana.sync(seconds(20))
        if items := bundles(ana):
            ana.confirm(items[-1].number)
            left -= len(items)
    assert left == 0


@bug("phone-64")
@pytest.mark.parametrize("case", ["plain", "restored", "expired"])
def test_receipts_keep_to_a_budget(net, control, case):
    net.pair("ana", "hq")
    net.recv("ana")
    net.copy("ana", "backup")
    sent = []
    # An application that starts for each report makes a run of each, and each run has a receipt.
    for number in range(3 if control else 250):
        ana = load(net, "ana")
        sent.append(ana.send(["hq"], b"position", seconds(5) if case == "expired" and number == 0 else HOUR))
        accepted(ana, sent[-1])
        ana.close()
    net.recv("hq")
    time.sleep(7)
    ana = load(net, "backup" if case == "restored" else "ana")
    ana.send(["hq"], b"hq has yet to collect this", HOUR)
    for _ in range(100):
        synced, cost = metered_sync(ana, 2_000)
        assert cost < 2_000 + 3_000
        if synced.is_done():
            break
    else:
        pytest.fail("never done")
    assert case == "restored" or {ana.deliveries(it.id)[0].state.name for it in sent[1:]} == {"DELIVERED"}
