"""A nearly full phone is updated. The new release cannot convert its store, and the old one no longer takes it.

On that same disk the old release could still send and collect. Now nothing works until another application's files are
deleted.

Promise: a full phone goes on, and confirming makes room (docs/device-library.md).

Cause: the conversion (crates/device-core/src/released/outbox.rs) needed room before it freed any, its smallest step was
a whole bundle, and the store's version was raised first. Control: the disk has room.
"""

import pytest

from harness.command import need, released
from harness.disks import fill_phone
from harness.network import Network


def lead_with_orders(net: Network, release: str, members: int, orders: int) -> None:
    old = released(release)
    net.mount(net.home("lead"), 40)
    net.dev("lead", "join", net.invite("lead"), program=old)
    net.add("ana")
    names = [f"p{n}" for n in range(members)]
    net.import_devices(*(f"{name},ridge" for name in names))
    net.grant_all([("lead", name) for name in ["ana", *names]] + [("ana", "lead")])
    net.dev("lead", "recv", program=old)
    for _ in range(orders):
        net.dev("lead", "send", "--timeout", "300ms", "--to", *names, "--", "order", must=False, program=old)


@pytest.mark.bug("phone-206")
@pytest.mark.parametrize(("release", "leave"), [("0.4.0", 500_000), ("0.4.0", 0), ("0.5.0", 0)])
def test_a_full_phone_goes_on_in_the_new_release(net, control, release, leave):
    lead_with_orders(net, release, members=1_000, orders=8)
    if not control:
        fill_phone(net.home("lead"), leave=leave)
    net.send("ana", "lead", "first")
    need(net.dev("lead", "recv", program=released(release)).texts == ["first"], "the old one fails on this disk")
    net.send("ana", "lead", "help")
    assert net.dev("lead", "recv", "--timeout", "30s").texts == ["help"]
    assert len(net.dev("lead", "outbox").records) == 8_000
    net.send("lead", "ana", "coming")
    assert net.dev("ana", "recv").texts == ["coming"]


@pytest.mark.bug("phone-206")
def test_a_phone_with_no_room_for_a_step_opens_in_one_release(net, control):
    lead_with_orders(net, "0.4.0", members=200, orders=3)
    if not control:
        (net.home("lead") / "device.db.reserve").unlink()
        fill_phone(net.home("lead"), leave=100_000)
    tries = [net.dev("lead", "outbox", must=False, program=it) for it in (None, released("0.4.0"))]
    assert any(len(it.records) == 600 for it in tries)
