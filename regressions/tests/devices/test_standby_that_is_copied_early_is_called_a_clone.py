"""Two takeovers, with one server running at a time. The second standby was copied from the first before that had caught
up. `status` calls the server cloned, and advises suspending it, which would stop all dispatch.

Promise: `status` is true, and takeovers raise no alarm.

Cause: both standbys say that theirs is the first takeover (crates/device-core/src/inbox/lapses.rs).
Control: the copy is made once the first standby has caught up.
"""

import pytest

from harness.command import need, wait_for


@pytest.mark.bug("truth-206")
def test_a_standby_that_is_copied_early_is_no_clone(net, control):
    def collect(server, report):
        net.send("ana", "hq", report)
        need(net.recv(server).texts == [report], f"{server} did not get the report")

    def codes():
        status = net.status()
        return [it["code"] for it in status["problems"] + status["notes"] if it["code"].startswith("device_")]

    net.team("hq", "ana", zone="north")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    collect("hq", "one")
    net.copy("standby", "second")
    collect("standby", "two")
    if control:
        net.copy("standby", "second")
    collect("second", "three")

    # The authority hears of this restored phone after both takeovers.
    net.copy("ana", "backup")
    net.send("second", "ana", "four")
    need([net.recv(phone).texts for phone in ("ana", "backup")] == [["four"], []], "ana's mail went astray")
    need(wait_for(lambda: len(codes()) == 2, 30), "the authority did not hear of both devices")
    assert "device_cloned" not in codes(), net.advice()
