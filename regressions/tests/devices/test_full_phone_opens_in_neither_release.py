"""A nearly full phone is updated. The new release cannot convert its store, and the old one no longer takes it.

On that same disk the old release could still send and collect. Now nothing works until another application's files are
deleted.

Promise: a full phone goes on, and confirming makes room (docs/device-library.md).

Cause: the conversion (crates/device-core/src/released/outbox.rs) needed room before it freed any, its smallest step was
a whole bundle, and the store's version was raised first. Control: the disk has room.
"""

import pytest

from harness.command import CURRENT, need, released
from harness.disks import fill_phone, free_bytes, move_to_small_disk
from harness.network import Network

DISK_MIB = 40


def lead_with_orders(net: Network, members: int, orders: int) -> None:
    net.mount(net.home("lead"), DISK_MIB)
    net.add("lead", "ana")
    names = [f"p{n}" for n in range(members)]
    net.import_devices(*(f"{name},ridge" for name in names))
    net.grant_all([("lead", name) for name in ["ana", *names]] + [("ana", "lead")])
    net.dev("lead", "recv")
    for _ in range(orders):
        net.dev("lead", "send", "--timeout", "300ms", "--to", *names, "--", "order", must=False)


def full_phone(net, leave):
    """Gives the bytes that are free at the end."""
    lead_with_orders(net, members=1_000, orders=8)
    fill_phone(net.home("lead"), leave=leave)
    net.send("ana", "lead", "first")
    need(net.dev("lead", "recv").texts == ["first"], "the old one fails on this disk")
    free = free_bytes(net.home("lead"))
    (net.home("lead") / "photos").unlink()
    return free


@pytest.mark.bug("phone-206")
@pytest.mark.parametrize("leave", [500_000, 0])
def test_a_full_phone_of_0_4_0_goes_on_in_the_new_release(deploy, control, leave):
    """As samples, these would take 2 MB each."""
    net = deploy(released("0.4.0"))
    assert_goes_on(net, control, full_phone(net, leave))


@pytest.mark.bug("phone-206")
def test_a_full_phone_of_0_5_0_goes_on_in_the_new_release(left_by, control):
    net, free = left_by("0.5.0", full_phone, 0)
    move_to_small_disk(net, net.home("lead"), DISK_MIB)
    assert_goes_on(net, control, free)


def assert_goes_on(net, control, free):
    if not control:
        fill_phone(net.home("lead"), leave=free)
    net.upgrade_stopped()
    net.send("ana", "lead", "help")
    assert net.dev("lead", "recv", "--timeout", "30s").texts == ["help"]
    assert len(net.dev("lead", "outbox").records) == 8_000
    net.send("lead", "ana", "coming")
    assert net.dev("ana", "recv").texts == ["coming"]


@pytest.mark.bug("phone-206")
def test_a_phone_with_no_room_for_a_step_opens_in_one_release(deploy, control):
    net = deploy(released("0.4.0"))
    lead_with_orders(net, members=200, orders=3)
    if not control:
        (net.home("lead") / "device.db.reserve").unlink()
        fill_phone(net.home("lead"), leave=100_000)
    tries = [net.dev("lead", "outbox", must=False, program=it) for it in (CURRENT, released("0.4.0"))]
    assert any(len(it.records) == 600 for it in tries)
