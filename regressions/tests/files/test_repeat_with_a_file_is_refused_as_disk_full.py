"""A repeat under the same idempotency key fails with `disk_full`, though its bundle is queued and will be delivered.

The phone has room for the file once. `send` exits with 3, which is "safe to ask again". The repeat exits with 1,
and does not connect, so a script that retries it never gets the file out, or takes it for unsent.

Promise: a repeated idempotency key queues nothing new and returns the first bundle (docs/device-library.md, `send
--help`).

Cause: `with_files` (crates/device/src/client/files.rs) copies each file into the store before `queue`
(crates/device-core/src/outbox/queue/mod.rs) looks the key up. Control: the disk has room for two copies.
"""

import pytest

from harness.command import MIB, need
from harness.files import make_file


@pytest.mark.bug("file-11")
def test_a_repeat_gives_the_first_bundle(net, control):
    net.mount(net.home("ana"), 200 if control else 70)
    net.team("ana", "hq")
    options = ("--attach", str(make_file(net, "film", 40 * MIB)), "--idempotency-key", "report-7")
    net.nodes.stop(*net.nodes.relays)
    first = net.send("ana", "hq", "the bridge", *options, "--timeout", "8s", must=False)
    need(first.code == 3 and first.last.get("id"), first)
    net.nodes.start(*net.nodes.relays)
    net.settle()
    repeats = [net.send("ana", "hq", "the bridge", *options, must=False) for _ in range(3)]
    assert [(it.code, it.last.get("id")) for it in repeats] == [(0, first.last["id"])] * 3, repeats
