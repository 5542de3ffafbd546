"""A gateway that is updated before its relays signs for a report whose file it has not handed on. After a takeover
the standby never hears of the accepted file. A gateway on 0.5.0 (the control) kept that receipt back.

Promise: docs/dispatch.md: a standby gets "every file that [the primary] had not removed".

Cause: `kept_for_standby` (crates/device-core/src/inbox/files/mod.rs) let the receipt go once the slips had left,
whether or not relays kept them.
"""

import time

import pytest

from harness.command import CURRENT, released
from harness.files import attach, make_file, recv_files
from harness.servers import Gateway, desk_with_standby


@pytest.mark.bug("file-31")
def test_a_standby_gets_the_file_though_relays_keep_no_slips(deploy, control):
    net = deploy(released("0.5.0"), partitions=8)
    desk_with_standby(net, "ana")
    attach(net, "ana", "desk", make_file(net, "photo"))
    if not control:
        net.nodes.program = CURRENT
    primary = Gateway(net, "desk")
    report = primary.must("/v1/events?wait=30")["events"][0]
    primary.must("/v1/confirm", {"number": report["number"]})
    time.sleep(2)
    primary.kill()

    got = recv_files(net, "standby", "20s")
    assert [file["name"] for file in got.of("file")] == ["photo"], got
