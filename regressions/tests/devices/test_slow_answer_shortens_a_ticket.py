"""A server has last heard the time over a slow link. It then prepares a ticket for an hour, over a fast one.

Promise: docs/device-library.md: a validity counts from the call, and is shorter only where all round trips are slow.

Cause: `prepare` turned the validity into a deadline by the slow answer's earliest time
(crates/device/src/client/tickets.rs). Control: the link was never slow.
"""

import time

import pytest

from harness.command import CURRENT, need
from harness.machines import Machines
from harness.radio import Radio


@pytest.mark.bug("phone-205")
def test_a_slow_answer_shortens_no_later_ticket(deploy, control):
    net = deploy(partitions=8, init=False)
    radio, server = Radio(net, round_trip=0.01), Machines(net, "hq")
    server.boot("first")
    net.init(partitions=8)
    net.found()
    net.first_relays([f"{zone}-0" for zone in ("north", "south", "west")])
    net.pair("hq", "ben")
    net.dev("hq", "settings", "--failover", "on")

    server.boot("second")
    radio.round_trip = 0.01 if control else 5
    words = ("--json", "--home", net.home("hq"), "send", "--to", "ben", "--timeout", "90s", "hello")
    slow = net.spawn("hq", *radio.there, CURRENT, *words)
    slow.communicate(timeout=120)
    need(slow.returncode == 0, "the slow link told no time")

    began = time.time()
    ticket = net.dev("hq", "prepare", "--to", "ben", "--valid-for", "1h", "--", "hold").last
    assert ticket["expires_at"] / 1000 > began + 3600 - 1.5
