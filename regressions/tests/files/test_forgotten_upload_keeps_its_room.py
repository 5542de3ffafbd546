"""A gateway is restarted between an upload and its bundle. It answers `unknown_upload`, "upload the file again", but
keeps the forgotten copy for 10 to 20 minutes. If the disk has room for only one, the new upload gets `disk_full`.
Incoming files have that much less room too. A `send --attach` that is killed as it copies leaves the same.

Promise: docs/promises.md, "an application can be killed at any moment"; docs/http.md, the rule for repeats.

Cause: nothing ties a staged file to a living process, so only its age frees it (`sweep` in
crates/device-core/src/outbox/files/staging.rs). Control: the gateway is restarted before the upload.
"""

import os

import pytest

from harness.command import MIB, wait_for
from harness.servers import Gateway


@pytest.mark.bug("file-513")
def test_a_file_can_be_uploaded_again_after_a_restart(net, control):
    net.mount(net.home("desk"), 64)
    net.pair("desk", "ana")
    desk, film = Gateway(net, "desk"), os.urandom(40 * MIB)
    if not control:
        desk.must("/v1/uploads?name=film.mp4", film)
    desk.crash_and_restart()

    assert wait_for(lambda: desk.call("/v1/uploads?name=film.mp4", film)[0] == 200, 10, 3)
