"""A leaving destroys the accepted files of an order that is only held. When the hold ends, the order comes without
them.

Promise: docs/missions.md: "the mail is only held, and flows again if the edge reopens. Only `revoke` destroys
mail"; a release delivers a leaver's last reports.

Cause: crates/device-core/src/outbox/files/course.rs. `follow_edge` stops an order's file as `NotMember` as soon as
the grant no longer lists the mission, and does not ask whether the edge is held. inquiry.rs then has the custodians
fence the file for good (`take_back`). The accepted bundle is left alone, and the gate puts a hold first "so that a
mistaken leaving that is undone has cost no order" (crates/gate/src/check.rs).
"""

import time

import pytest

from harness.command import need
from harness.files import file_states, make_file, recv_files


@pytest.mark.bug("file-1")
@pytest.mark.parametrize("way", ["the recipient returns", "the leaver's reports are released"])
def test_a_held_order_keeps_its_file(net, control, way):
    net.team("hq", "ana", "ben")
    sender, recipient = ("hq", "ana") if "returns" in way else ("ana", "hq")
    sent = net.order(sender, "ridge", "The map is attached", "--attach", make_file(net)).last
    need({file["state"] for file in sent["files"]} == {"accepted"}, sent)

    net.op("mission", "leave", "ridge", "ana", "--yes")
    time.sleep(1)
    if not control:
        net.recv(sender)
    if "returns" in way:
        net.op("mission", "join", "ridge", "ana")
    else:
        net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes")
    time.sleep(1)

    got = recv_files(net, recipient)
    need(got.texts == ["The map is attached"], got)
    assert file_states(got)[-1:] == ["delivered"], f"the order came without its accepted file: {got}"
