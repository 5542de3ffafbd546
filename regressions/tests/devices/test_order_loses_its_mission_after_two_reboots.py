"""A phone that reboots twice dates its bundle by a contact up to ten minutes before its last one.

1. Hq joins `ridge`, connects, and sends an order. With no signal it reboots, writes a second order, and reboots
again. Ana gets that one with no `mission` and no `sent_at`, as if it were a private message. Neither end is told.
2. An order that is valid for longer than all the time since the last contact is dropped as `unknown`.

Promise: a bundle has its `mission`, and "takes the earliest date that the bundle can have". It cannot be from
before a contact that preceded the first reboot.

Cause: `Clock::set` saves an anchor only every 600 s (crates/device-core/src/clock.rs), and `moment` takes its floor
from the saved one, though the store has later dates. The header signs that floor. The recipient finds it earlier
than the sender's joining, and drops the mission (directory/missions.rs, `mission_of_order`). Control: one reboot.
"""

import time

import pytest

from harness.command import need
from harness.machines import Machines


def order_between_reboots(net, control, *terms):
    net.team("ana", "ben")
    phone = Machines(net, "hq")
    net.add("hq", mission="valley")
    net.grant("hq", "ana")
    net.recv("hq")
    time.sleep(25)
    net.op("mission", "join", "ridge", "hq")
    time.sleep(3)
    net.order("hq", "ridge", "first")
    need(net.recv("ana").bundles[0].get("mission") == "ridge", "hq's orders do not count")
    # Nothing listens there.
    net.nodes.environments["hq"]["POSTERN_PROXY"] = f"http://{net.address()}"
    phone.boot("second")
    need(net.order("hq", "ridge", "second", "--timeout", "1s", *terms, must=False).code == 3, "it is not queued")
    if not control:
        phone.boot("third")
    del net.nodes.environments["hq"]["POSTERN_PROXY"]
    net.recv("hq")
    return net.recv("ana")


@pytest.mark.bug("phone-221")
def test_an_order_keeps_its_mission(net, control):
    assert [it.get("mission") for it in order_between_reboots(net, control).bundles] == ["ridge"]


@pytest.mark.bug("phone-221")
def test_a_validity_counts_from_the_last_contact_at_the_earliest(net, control):
    assert order_between_reboots(net, control, "--valid-for", "25s").texts == ["second"]
