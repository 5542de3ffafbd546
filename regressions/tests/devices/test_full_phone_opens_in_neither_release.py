"""A nearly full phone is updated. The new release cannot convert its store, and the old one no longer takes it.

On that same disk 0.4.0 could still send and collect. Now nothing works until another application's files are
deleted.

Promise: with too little room the conversion "stops until you make room" (docs/upgrading.md), which is kept to the
letter. But a full phone is otherwise promised to go on, and confirming to make room (docs/device-library.md).

Cause: the store's version is raised before the conversion (crates/device-core/src/released/outbox.rs) has found out
whether it has room for its smallest step. Control: the disk has room.
"""

import pytest

from harness.command import need, released
from harness.disks import fill_phone


@pytest.mark.open_bug("phone-206")
def test_a_full_phone_opens_in_one_release(net, control):
    old = released("0.4.0")
    net.mount(net.home("lead"), 40)
    net.dev("lead", "join", net.invite("lead"), program=old)
    net.add("ana")
    names = [f"p{n}" for n in range(200)]
    net.import_devices(*(f"{name},ridge" for name in names))
    net.grant_all([("lead", name) for name in ["ana", *names]] + [("ana", "lead")])
    net.dev("lead", "recv", program=old)
    for _ in range(10):
        net.dev("lead", "send", "--timeout", "300ms", "--to", *names, "--", "order", must=False, program=old)
    if not control:
        fill_phone(net.home("lead"), leave=500_000)
    net.send("ana", "lead", "first")
    need(net.dev("lead", "recv", program=old).texts == ["first"], "0.4.0 does not work on this disk")
    net.send("ana", "lead", "help")
    tries = [net.dev("lead", "recv", "--timeout", "15s", must=False, program=it) for it in (None, old)]
    assert any("help" in it.texts for it in tries), tries
