"""A file that comes in slowly is erased while it is still being written. It takes 11 minutes.

Promise: a file has up to 1 GiB (docs/limits.md), and several processes can open one folder
(docs/device-library.md).

Cause: `sweep` (crates/device-core/src/outbox/files/staging.rs) takes a staged file for left behind if its row has
not changed for ten minutes. But pieces are parked, so the row changes only once in 32 MiB
(crates/device/src/client/files.rs). Each process sweeps as it starts. With no second process it takes up to 20
minutes. Control: the slow part lasts 20 s.
"""

import http.client
import os
import time

import pytest

from harness.command import MIB, need, wait_for
from harness.nodes import host_and_port, is_free


@pytest.mark.bug("file-14")
@pytest.mark.heavy
def test_a_slow_upload_is_kept(net, control):
    net.pair("hq", "ana")
    address, token = net.address(), net.root / "token"
    token.write_text("t" * 40)
    token.chmod(0o600)
    net.spawn_dev("hq", "gateway", "--listen", address, "--token-file", token)
    time.sleep(2)
    need(wait_for(lambda: not is_free(address), 20), "the gateway did not start")
    slow_seconds, rate = 20 if control else 630, 20_000
    web = http.client.HTTPConnection(*host_and_port(address), timeout=60)
    web.putrequest("POST", "/v1/uploads?name=film.mp4")
    web.putheader("Authorization", "Bearer " + "t" * 40)
    web.putheader("Content-Type", "video/mp4")
    web.putheader("Content-Length", str(36 * MIB + slow_seconds * rate))
    web.endheaders()
    web.send(os.urandom(36 * MIB))
    for second in range(slow_seconds):
        web.send(os.urandom(rate))
        time.sleep(1)
        if second in (5, slow_seconds - 5):
            net.send("hq", "ana", "another program's mail")
    answer = web.getresponse()
    assert answer.status in (200, 201), answer.read()
