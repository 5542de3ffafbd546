"""Disks that stay full, custodians that come back, and long repairs."""

import os
import re
import shutil
import time
import urllib.request

import pytest

from harness.command import MIB, need, wait_for
from harness.deployment import ZONES
from harness.library import HOUR, accepted, load, seconds
from harness.links import Proxy

bug = pytest.mark.bug

RELAYS = [f"{zone}-0" for zone in ZONES]


def metric(net, name, what):
    text = urllib.request.urlopen(f"http://{net.nodes[name].metrics}/metrics", timeout=20).read().decode()
    return float(re.search(rf"^postern_{what} (\S+)$", text, re.M)[1])


@bug("custody-49")
def test_a_relay_that_is_back_from_a_second_host_brings_no_cancelled_bundle(deploy, control):
    net = deploy(partitions=8)
    net.pair("hq", "ana")
    hq = load(net, "hq")
    hq.follow()
    accepted(hq, hq.send(["ana"], b"one", HOUR))
    net.recv("ana")
    sent = accepted(hq, hq.send(["ana"], b"attack", HOUR))
    time.sleep(1)
    north, second_host = net.nodes["north-0"], net.root / "second-host"
    net.nodes.stop("north-0")
    shutil.copytree(north.folder, net.root / "north-0.snapshot")
    second_host.mkdir()
    net.nodes.environments["north-0"] = {"RUNTIME_DIRECTORY": str(second_host)}
    net.nodes.start("north-0")
    net.settle()
    need(hq.cancel(sent.id, seconds(20))[0].answer.name in ("YES", "MAYBE"), "not cancelled")
    hq.close()
    net.nodes.kill(*RELAYS)
    net.nodes.wipe("south-0")
    if not control:
        net.nodes.put_back("north-0")
        del net.nodes.environments["north-0"]
    net.nodes.start("north-0", "south-0")
    assert net.recv("ana", "20s").texts == []
    net.nodes.start("west-0")
    net.send("hq", "ana", "after", "--timeout", "60s")
    assert net.recv("ana", "60s").texts == ["after"]


def with_small_disks_at_the_authority(deploy):
    net = deploy(partitions=16, start=False)
    for name in net.nodes.authorities:
        net.mount(net.nodes[name].folder, 60)
        shutil.copytree(net.root / "offline" / name, net.nodes[name].folder, dirs_exist_ok=True)
    net.found()
    net.first_relays(RELAYS)
    net.pair("hq", "ana")
    net.add("stolen")
    return net


@bug("custody-70")
def test_a_node_with_a_full_disk_starts_after_a_torn_write(deploy, control):
    net = with_small_disks_at_the_authority(deploy)
    nodes = net.nodes.authorities
    for name in nodes:
        net.fill_disk(name)
    net.nodes.kill(*nodes)
    for name in [] if control else nodes[:2]:
        with (net.nodes[name].data / "log").open("ab") as log:
            log.write(bytes(3))
    net.nodes.start(*nodes)
    assert net.op("revoke", "--device", "stolen", "--yes", "--timeout", "60s", must=False).code == 0
    net.send("hq", "ana", "order")
    assert net.recv("ana").texts == ["order"]
    assert [metric(net, name, "authority_disk_full") for name in nodes] == [True] * 3


@bug("custody-50")
def test_deliveries_and_revocations_go_on_while_the_authoritys_disks_are_full(deploy, control):
    net = with_small_disks_at_the_authority(deploy)
    nodes = net.nodes.authorities
    for name in [] if control else nodes:
        net.fill_disk(name)
    edges, data = net.crowd(2_000, 10), net.nodes[nodes[0]].data
    # Until the log calls for a snapshot.
    for days in range(10, 30):
        if (data / "log").stat().st_size < 3 * MIB and not (data / "snapshot").exists():
            net.grant_all(edges, f"{days}d")
    net.nodes.crash_and_restart(*nodes)
    net.nodes.kill("west-0")
    assert net.op("revoke", "--device", "stolen", "--yes", "--timeout", "60s", must=False).code == 0
    net.send("hq", "ana", "order")
    assert net.recv("ana").texts == ["order"]
    assert [metric(net, name, "authority_disk_full") for name in nodes] == [not control] * 3
    for name in nodes:
        (net.nodes[name].data / "other-file").unlink(missing_ok=True)
    assert wait_for(lambda: all((net.nodes[name].data / "snapshot").exists() for name in nodes), 60)


@bug("custody-51")
def test_an_expired_bundle_is_called_so_once_its_custodians_are_back(net, control):
    net.pair("hq", "ana")
    hq = load(net, "hq")
    hq.follow()
    sent = accepted(hq, hq.send(["ana"], b"order", seconds(10)))
    hq.close()
    away = [] if control else ["south-0", "west-0"]
    net.nodes.freeze(*away)
    time.sleep(16)
    need(control or net.outcomes("hq", sent.id, 30, ["unknown"]) == ["unknown"], "the sender was not in doubt")
    net.nodes.thaw(*away)
    net.settle()
    assert net.outcomes("hq", sent.id, 30) == ["expired"]


@bug("custody-52")
def test_repair_does_not_fetch_a_shared_body_for_each_partition(deploy):
    net, phones = deploy(partitions=1024, start=False), [f"phone{n}" for n in range(80)]
    net.found()
    relays = {zone: net.invite_relay(f"{zone}-0") for zone in ZONES}
    proxies = {relays[zone].address: Proxy(relays[zone].address) for zone in ("north", "south")}
    for address, proxy in proxies.items():
        relays["west"].configure(f'routes."{address}" = "{proxy.address}"')
    net.nodes.start(*RELAYS)
    net.settle()
    net.join(net.import_devices("hq,hq", *(f"{name},m-{name}" for name in phones)))
    net.grant_all([("hq", name) for name in phones])
    hq, payload = load(net, "hq"), os.urandom(MIB)
    hq.follow()
    hq.send(phones, payload, HOUR)
    need(wait_for(lambda: [net.relay(name)["bundles"] for name in RELAYS] == [80] * 3, 60), "copies are missing")
    net.nodes.wipe("west-0")
    before = sum(proxy.bytes_down for proxy in proxies.values())
    net.nodes.start("west-0")
    need(wait_for(lambda: net.nodes["west-0"].probe("/readyz") == 200, 60), "the relay did not start")
    need(wait_for(lambda: metric(net, "west-0", "relay_bundles") == 80, 90), "the repair did not end")
    # A relay makes twelve merges at once.
    assert sum(proxy.bytes_down for proxy in proxies.values()) - before < 16 * MIB
