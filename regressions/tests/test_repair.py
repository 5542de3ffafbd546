"""Partitions that have to move, and relays whose disks fill or hang."""

import os
import shutil
import time

import postern
import pytest

from harness.command import MIB, need, wait_for
from harness.deployment import ZONES
from harness.library import HOUR, accepted, bundles, load, seconds
from harness.links import Paths, Proxy
from harness.machines import Machines

bug = pytest.mark.bug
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


def give_own_machine(net, relay):
    machine = Machines(net, relay)
    net.nodes.restart(relay)
    time.sleep(2)
    net.settle()
    return machine


def hang_disk(machine, control):
    """Control: only its syncs hang."""
    machine.delay_syncs(3_600)
    if not control:
        machine.hang_reads()


@bug("custody-60")
def test_a_hung_disk_does_not_stop_its_own_repair(deploy, control):
    net = deploy(partitions=64, per_zone=2)
    machine = give_own_machine(net, "north-0")
    hq, phones = hq_and_phones(net, 80)
    for sent in [hq.send([name], os.urandom(30_000), HOUR) for name in phones * 10]:
        accepted(hq, sent)
    hq.close()
    time.sleep(3)
    hang_disk(machine, control)
    net.add("ben")
    need(wait_for(lambda: copies(net, "north-1")[1] == 64, 150, 1), "it was not replaced")
    assert wait_for(lambda: copies(net, "north-1") == (64, 64), 120, 1)


@bug("custody-62")
def test_a_sender_leaves_a_hung_disk(deploy, control):
    net = deploy(partitions=4)
    machine = give_own_machine(net, "north-0")
    net.pair("hq", "ana", zone="north")
    for number in range(12):
        net.send("hq", "ana", f"order {number}")
    need(len(net.recv("ana").texts) == 12, "not delivered")
    # Other traffic, so that those receipts are no longer in the relay's memory.
    net.pair("cy", "di")
    for _ in range(3):
        net.send_bytes("cy", "di", 12_000_000)
    time.sleep(3)
    hang_disk(machine, control)
    hq = load(net, "hq")
    results = [hq.sync(seconds(30)) for _ in range(3)]
    assert results[-1].is_done() and len(hq.outcomes()) == 12
    assert wait_for(lambda: "disk_stuck" in net.problems(), 30) and "relay_unreachable" not in net.problems()


@bug("custody-64")
def test_bundles_that_expired_unread_end_as_expired(net, control):
    """Brief and lasting bundles take turns. Control: fewer than 1,024 of each."""
    count = 1_500 if control else 6_000
    net.pair("hq", "ana")
    hq = load(net, "hq")
    hq.sync(seconds(10))
    lives = [seconds(15) if n % 2 else HOUR for n in range(count)]
    sent = hq.send_all([postern.Outgoing(to=["ana"], payload=b"x", valid_for=life) for life in lives])
    accepted(hq, sent[-2])
    hq.close()
    time.sleep(20)
    ana = load(net, "ana")
    ana.sync(seconds(60))
    need(len(bundles(ana)) == count // 2, "not delivered")
    time.sleep(6)
    hq = load(net, "hq")
    hq.follow()

    def states():
        return {hq.deliveries(it.id)[0].state.name for it in sent[1::2]}

    wait_for(lambda: states() <= {"EXPIRED", "UNKNOWN"}, 90, 2)
    assert states() == {"EXPIRED"}


def slow_links_between_relays(net, rate):
    for relay in net.nodes.relays:
        others = [net.nodes[other].address for other in net.nodes.relays if other != relay]
        with net.nodes[relay].settings.open("a") as file:
            file.write("\n[routes]\n" + "".join(f'"{to}" = "{Proxy(to, 0, rate).address}"\n' for to in others))
        net.nodes.restart(relay)
        time.sleep(1)
        net.settle()


def times_uploaded(net, size):
    net.pair("hq", "ana", zone="north")
    hq = load(net, "hq")
    hq.sync(seconds(10))
    sent = hq.send(["ana"], os.urandom(size), HOUR)
    need(hq.wait_accepted(sent.id, seconds(120))[0].state.name == "ACCEPTED", "not accepted")
    return hq.status().traffic_bytes / size


@bug("custody-65")
def test_one_large_bundle_breaks_no_link_between_zones(deploy, control):
    """Control: 1 MiB in the place of 15."""
    net = deploy(partitions=4)
    slow_links_between_relays(net, 2_000_000)
    assert times_uploaded(net, (1 if control else 15) * MIB) < 1.5


@pytest.mark.heavy
@bug("custody-122")
def test_nor_on_slower_links_once_routine_merges_have_begun(deploy, control):
    """Control: 4 MiB in the place of 15."""
    net = deploy()
    slow_links_between_relays(net, 250_000)
    time.sleep(60)
    assert times_uploaded(net, (4 if control else 15) * MIB) < 1.5


@pytest.mark.heavy
@bug("custody-71")
def test_a_disk_that_turns_slow_is_not_taken_for_hung(deploy, control):
    net = deploy(partitions=8)
    relays, phones = list(net.nodes.relays), [f"p{n}" for n in range(24)]
    machines = Machines(net, *relays)
    for relay in relays:
        net.nodes.restart(relay)
        time.sleep(2)
        net.settle()
    net.join(net.import_devices(*(f"{name},t-{name}" for name in ["hq", *phones])))
    net.grant_all(("hq", name) for name in phones)
    hq = load(net, "hq")
    hq.sync(seconds(20))
    for sent in [hq.send([name], os.urandom(30_000), HOUR) for name in phones * 150][-24:]:
        accepted(hq, sent)
    hq.close()
    time.sleep(3)
    machines.delay_reads(0.3 if control else 0)
    files = {name: net.root / f"{name}.out" for name in phones}
    drains = [net.spawn_dev(name, "recv", "--timeout", "60s", out=file.open("w")) for name, file in files.items()]
    wait_for(lambda: control or sum(file.stat().st_size for file in files.values()) > 10e6, 30, 0.02)
    machines.delay_reads(0.3)
    for drain in drains:
        drain.wait(90)
    assert not [relay for relay in relays if "does not finish a read" in net.nodes.log(relay).read_text()]


def hang_on_an_order(net, control, hanging, others_down):
    """Returns its recipient, or None if north has had the order in its memory, so that nothing hangs."""
    machine = give_own_machine(net, "north-0")
    net.pair("hq", "ana", zone="north")
    net.send("hq", "ana", "order")
    need(wait_for(lambda: net.relay("north-0")["bundles"] == 1, 60), "north lacks the order")
    # Other traffic, so that the order is no longer in the relay's memory.
    net.pair("cy", "di")
    for _ in range(3):
        net.send_bytes("cy", "di", 12_000_000)
    need(wait_for(lambda: net.relay("north-0")["bundles"] == 4, 60), "north lacks the other traffic")
    time.sleep(3)
    net.nodes.kill(*["south-0", "west-0"][:others_down])
    paths = Paths(net)
    ana = load(net, "ana", paths)
    if not control:
        if hanging == "reads":
            machine.hang_reads()
        else:
            machine.delay_syncs(3_600)
        # If west won the race for her, nobody would ask north for the order.
        to_west = paths[net.nodes["west-0"].address]
        to_west.cut()

        def is_stuck():
            ana.sync(seconds(5))
            return wait_for(lambda: "disk_stuck" in net.problems(), 15)

        if not wait_for(is_stuck, 60):
            need(bundles(ana), "the disk does not hang, and she has nothing")
            return None
        to_west.mend()
    return ana


@bug("truth-115")
@pytest.mark.parametrize(("hanging", "others_down"), [("reads", 1), ("reads", 2), ("syncs", 2)])
def test_status_counts_on_no_hung_disk_for_delivery(deploy, control, hanging, others_down):
    for _ in range(3):
        net = deploy(partitions=4)
        if ana := hang_on_an_order(net, control, hanging, others_down):
            break
        net.close()
        shutil.rmtree(net.root)
        net.root.mkdir()
    need(ana, "the disk has not hung in three networks")
    time.sleep(10)
    said = net.status()["diagnosis"]["delivering"]
    is_done = ana.sync(seconds(20)).is_done()
    assert said == ("yes" if is_done else "delayed" if bundles(ana) else "no")
