"""Partitions that have to move, and relays whose disks fill or hang."""

import os
import time

import pytest

from harness.command import MIB, need, wait_for
from harness.deployment import ZONES
from harness.library import HOUR, accepted, load, seconds

bug, open_bug = pytest.mark.bug, pytest.mark.open_bug
RELAYS = [f"{zone}-{index}" for zone in ZONES for index in range(2)]


def copies(net, relay):
    """How many are whole, and how many it has."""
    found = net.relay(relay)
    return found["partitions_whole"], found["partitions"]


def hq_and_phones(net, count, mission=None):
    phones = [f"p{n}" for n in range(count)]
    net.join(net.import_devices(*(f"{name},{mission or f'team-{name}'}" for name in ["hq", *phones])))
    net.grant_all(("hq", name) for name in phones)
    hq = load(net, "hq")
    hq.sync(seconds(20))
    return hq, phones


def with_waiting_orders(deploy, control):
    """8 orders of 15 MiB wait for 40 members, which is 3% of a disk. Control: they wait for one."""
    net = deploy(partitions=16, per_zone=2, disks=dict.fromkeys(RELAYS, 4096))
    hq, _ = hq_and_phones(net, 40, "ridge")
    for _ in range(8):
        body = os.urandom(15 * MIB)
        sent = hq.send(["p0"], body, HOUR) if control else hq.send_to_mission("ridge", body, HOUR)
        need({it.state.name for it in hq.wait_accepted(sent.id, seconds(60))} == {"ACCEPTED"}, "not accepted")
    hq.close()
    time.sleep(3)
    net.settle()
    spare, holder = sorted(("north-0", "north-1"), key=lambda name: net.relay(name)["bundles"])
    return net, holder, spare


@bug("custody-61")
def test_a_drain_ends_while_orders_wait_for_many(deploy, control):
    net, holder, _ = with_waiting_orders(deploy, control)
    assert net.op("relay", "drain", holder, "--timeout", "90s", must=False).code == 0


@bug("custody-61")
def test_a_dead_relay_is_replaced_while_orders_wait_for_many(deploy, control):
    net, holder, spare = with_waiting_orders(deploy, control)
    net.nodes.kill(holder)
    assert wait_for(lambda: copies(net, spare) == (16, 16), 180, 1)


@bug("custody-63")
def test_a_relay_that_fills_while_it_runs_is_relieved(deploy, control):
    """Control: it is restarted once it is full."""
    net = deploy(partitions=8, per_zone=2, disks={"north-0": 100})
    hq, phones = hq_and_phones(net, 12)
    net.fill_disk("north-0")
    for _ in range(12):
        for sent in [hq.send([name], os.urandom(400_000), HOUR) for name in phones]:
            accepted(hq, sent)
    if control:
        net.nodes.restart("north-0")
    assert wait_for(lambda: sum(net.relay(f"north-{n}")["bundles"] for n in range(2)) >= 144, 100, 1)
