"""Someone clears the empty `*.lock` files from a running gateway's folder. From then on the gateway erases each of its
own uploads when the next one begins, so it can send no bundle with two files until it is restarted.

Promise: docs/http.md, an upload lasts until a bundle lists it, or for ten minutes.

Cause: `Attaching` (crates/device/src/client/attaching.rs) keeps its lock on the deleted file, and looks for it in a new
one. Control: the file stays.
"""

import pytest

from harness.servers import Gateway


@pytest.mark.bug("file-680")
def test_uploads_outlast_their_lock_file(net, control):
    net.pair("desk", "ana")
    desk = Gateway(net, "desk")
    files = [desk.must("/v1/uploads?name=map.png", b"map")["upload"]]
    if not control:
        (net.home("desk") / "attachers.lock").unlink()
    files.append(desk.must("/v1/uploads?name=photo.jpg", b"photo")["upload"])
    net.dev("desk", "outbox")

    assert "id" in desk.call("/v1/bundles", {"to": ["ana"], "message": {"text": "see these"}, "files": files})[1]
