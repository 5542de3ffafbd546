"""Before it asks, `wipe` says that it destroys "0 bundles that no relay has", while a file is only on this device.

Promise (docs/commands.md): whatever cannot be undone asks first. `wipe` says what it destroys.

Cause: `look_inside` (crates/postern/src/field/wipe.rs) counts queued bundles and unconfirmed items. A file follows its
accepted bundle, and is in neither count.
"""

import os

import pytest

from harness.command import MIB, need, wait_for
from harness.http_proxy import start_proxy
from harness.links import Paths


@pytest.mark.bug("file-311")
def test_it_tells_of_a_file_that_no_relay_has(net, control):
    net.team("hq", "ana")
    video = net.root / "video.mp4"
    video.write_bytes(os.urandom(8 * MIB))
    paths = Paths(net, bytes_per_second=50_000)
    port = start_proxy(net, lambda _: b"HTTP/1.1 200 OK\r\n\r\n", paths.routes)
    options = ("--attach", video, "--proxy", f"http://127.0.0.1:{port}", "--timeout", "2s", "--idempotency-key", "one")
    for path in paths.values() if control else ():
        path.cut()

    def states():
        sent = net.send("ana", "hq", "The bridge", *options, must=False).last
        return sent["state"], sent["files"][0]["state"]

    need(wait_for(lambda: states() == ("queued" if control else "accepted", "queued"), 60), "it did not get that far")
    warning = net.dev("ana", "wipe", must=False).errors
    need("This destroys" in warning, warning)
    assert "0 bundles" not in warning or "file" in warning, warning
