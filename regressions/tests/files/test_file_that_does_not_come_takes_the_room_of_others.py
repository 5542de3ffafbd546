"""A file of which nothing comes keeps its whole size reserved, so another sender's file that fits is `no_room`.

Ana has 99 MiB free. Ben's film of 28 MiB is announced, and then he loses his signal, or is revoked as a thief. hq's
accepted map of 15 MiB is never fetched. It waits until the film has expired, and so can expire first.

Promise: an accepted file reaches its authorized recipient, no sender stops another's mail (docs/promises.md), and
`no_room` means that the recipient lacks the room (docs/device-library.md).

Cause: `pick` (crates/device-core/src/inbox/files/fetch.rs) counts the rest of every file that it has asked for,
oldest first, even once the relay has said that it is held or has nothing of it. Control: Ben sends nothing.
"""

from datetime import timedelta

import pytest

from harness.command import MIB, need, wait_for
from harness.disks import free_bytes
from harness.files import incoming, make_file, send_text_but_not_file
from harness.library import load, seconds


@pytest.mark.bug("file-6")
@pytest.mark.parametrize("ben_is", ["offline", "revoked"])
def test_a_file_that_fits_is_fetched(net, control, ben_is):
    net.mount(net.home("ana"), 100)
    net.team("hq", "ana", "ben")
    ana = load(net, "ana")
    if not control:
        send_text_but_not_file(load(net, "ben"), ["ana"], str(make_file(net, "film", 28 * MIB)), timedelta(days=7))
    need(ana.sync(seconds(20)).is_done(), "not caught up")
    if ben_is == "revoked":
        net.op("revoke", "--device", "ben", "--yes")
    net.send("hq", "ana", "the way out", "--attach", str(make_file(net, "map", 15 * MIB)))
    ana.follow()
    wait_for(lambda: incoming(ana).get("map") == "DELIVERED", 20)
    assert incoming(ana)["map"] == "DELIVERED", f"{incoming(ana)}, with {free_bytes(net.home('ana')) // MIB} MiB free"
