"""Nodes that start before their data disks are mounted."""

import subprocess

import pytest

from harness.command import wait_for
from harness.deployment import ZONES
from harness.disks import move_to_small_disk
from harness.samples import no_devices

bug = pytest.mark.bug

RELAYS = [f"{zone}-0" for zone in ZONES]


def set_disks_aside(net, *names):
    """The nodes are killed, and each has an empty mount point at `data`."""
    net.nodes.kill(*names)
    for name in names:
        data = net.nodes[name].data
        data.rename(data.with_name("volume"))
        data.mkdir(mode=0o700)


def mount(net, *names):
    for name in names:
        data = net.nodes[name].data
        subprocess.run(["mount", "--bind", data.with_name("volume"), data], check=True)
        net.mounts.append(data)


def unmount(net, *names):
    net.nodes.kill(*names)
    for name in names:
        net.mounts.remove(net.nodes[name].data)
        subprocess.run(["umount", "--lazy", net.nodes[name].data], check=True)


def cut_power(net, disks, *names):
    """`noted`: the nodes have run on mounted disks before. Otherwise they cannot know that any will come."""
    set_disks_aside(net, *names)
    if disks == "noted":
        mount(net, *names)
        net.nodes.start(*names)
        net.settle()
        unmount(net, *names)


def await_start(net, disks, *names):
    line = "waiting, and serving nothing"
    if disks == "noted":
        assert wait_for(lambda: all(line in net.nodes.log(name).read_text() for name in names), 30)
        assert not [file for name in names for file in net.nodes[name].data.iterdir()]


@bug("custody-90")
@pytest.mark.parametrize("disks", ["noted", "unnoted"])
def test_relays_accept_nothing_that_vanishes_when_their_disks_are_mounted(deploy, control, disks):
    net = deploy(partitions=8)
    net.pair("hq", "ana")
    net.send("hq", "ana", "before")
    cut_power(net, disks, *RELAYS)
    if control:
        mount(net, *RELAYS)
    net.nodes.start(*RELAYS)
    if not control:
        await_start(net, disks, *RELAYS)
        if disks == "unnoted":
            assert wait_for(lambda: "data_missing" in net.problems(), 30)
    assert (net.send("hq", "ana", "early", "--timeout", "8s", must=False).code == 0) == control
    if not control:
        mount(net, *RELAYS)
    net.settle()
    net.send("hq", "ana", "after")
    assert net.recv("ana", "20s").texts == ["before", "early", "after"]


@bug("restore-150")
@pytest.mark.parametrize("disks", ["noted", "unnoted"])
def test_a_network_whose_disks_all_come_late_does_not_open_as_a_new_one(deploy, control, disks):
    net = deploy(partitions=8)
    net.pair("hq", "ben")
    net.send("hq", "ben", "last night's orders")
    first, net.admin = net.admin, net.add_operator("boss", "admin")
    net.op("operator", "revoke", "admin", "--yes")
    cut_power(net, disks, *net.nodes)
    if control:
        mount(net, *net.nodes)
    net.nodes.start(*net.nodes)
    if not control:
        await_start(net, disks, *net.nodes)
    planted = ("operator", "add", "planted", "--role", "admin", "--out", net.root / "planted.toml")
    assert net.op(*planted, "--timeout", "20s", key=first, must=False).code != 0
    if not control:
        mount(net, *net.nodes)
    if not control and disks == "unnoted":
        for name in net.nodes.authorities:
            assert net.nodes[name].process.wait(30) != 0
        net.nodes.start(*net.nodes.authorities)
    net.settle()
    assert net.op(*planted, key=first, must=False).code == 1
    net.op("revoke", "--device", "ben", "--yes")
    assert not net.recv("ben").texts


@bug("custody-90")
def test_a_relay_refills_on_a_new_disk_but_not_on_a_mount_point_that_a_sandbox_has_bound(deploy):
    net = deploy(partitions=8, disks={"north-0": 200})
    net.pair("hq", "ana")
    net.send("hq", "ana", "order")
    unmount(net, "north-0")
    data = net.nodes["north-0"].data
    subprocess.run(["mount", "--bind", data, data], check=True)
    net.mounts.append(data)
    net.nodes.start("north-0")
    await_start(net, "noted", "north-0")
    net.mount(data, 200)
    net.settle()
    assert net.relay("north-0")["bundles"] == 1


@bug("restore-150")
def test_a_revocation_that_is_made_before_the_nodes_disks_come_outlasts_them(deploy):
    net = deploy(partitions=8)
    net.pair("hq", "ben")
    net.send("hq", "ben", "last night's orders")
    set_disks_aside(net, *net.nodes.authorities)
    net.nodes.start(*net.nodes.authorities)
    net.settle()
    net.op("revoke", "--device", "ben", "--yes")
    mount(net, *net.nodes.authorities)
    for name in net.nodes.authorities:
        assert net.nodes[name].process.wait(30) != 0
    net.nodes.start(*net.nodes.authorities)
    net.settle()
    assert not net.recv("ben").texts


@bug("custody-90")
def test_upgraded_nodes_note_their_mounts_by_themselves(left_by):
    net, _ = left_by("0.4.0", no_devices)
    for name in RELAYS:
        move_to_small_disk(net, net.nodes[name].data, 200)
    set_disks_aside(net, *net.nodes.authorities)
    mount(net, *net.nodes.authorities)
    net.upgrade_stopped()
    unmount(net, *net.nodes)
    net.nodes.start(*net.nodes)
    await_start(net, "noted", *net.nodes)


@bug("custody-90")
def test_a_new_relay_does_not_vouch_for_disks_that_are_not_mounted(deploy, control):
    """The first relay is gone for good. Control: the others have their disks."""
    net = deploy(partitions=8)
    net.pair("hq", "ana")
    net.send("hq", "ana", "before")
    net.invite_relay("north-1")
    cut_power(net, "unnoted", *RELAYS)
    if control:
        mount(net, *RELAYS[1:])
    net.nodes.start("north-1", *RELAYS[1:])
    write_off = ("relay", "write-off", RELAYS[0], "--root-key", net.root_key, "--yes")
    assert wait_for(lambda: net.op(*write_off, must=False).code == 0, 60)
    if not control:
        assert wait_for(lambda: "data_missing" in net.problems() or net.recv("ana", "3s").code == 0, 60)
        assert net.recv("ana", "10s").code != 0, "she is told that she is caught up"
        mount(net, *RELAYS[1:])
    assert wait_for(lambda: net.recv("ana", "5s").texts == ["before"], 90)
