"""A server that stays connected through the upgrade never gets a file: each ends as `unsupported`, for good.

Plain use, by the manual's own order. Step 2 updates the servers that have failover on. They connect anew in step 3,
still under the old authority. Steps 4 to 6 restart no relay, so their link lasts. With everything on 0.5.0 and
`status` at `All is well.`, every file for such a server is given up, "since its recipient had not been updated to
take files". That goes on until something else ends the server's link. Its application sees bundles with no sign of
a file.

Cause: a relay passes a device's formats on only when it is greeted (`pass_on_formats`,
crates/relay/src/deliver/greeting.rs). 0.4.0's authority drops that, and nothing says it again when the feed reopens
(crates/relay/src/relay/effects.rs).
"""

import os
import time

import pytest

from harness.command import CURRENT, need, released, wait_for
from harness.deployment import RELAYS


@pytest.mark.bug("file-9")
def test_server_connected_through_the_upgrade_gets_no_files(deploy, control):
    """Control: the server restarts after step 5."""
    net = deploy(released("0.4.0"), partitions=8)
    net.pair("ana", "hq")
    net.dev("hq", "settings", "--failover", "on")
    saved, lines, photo = net.root / "saved", net.root / "hq.lines", net.root / "photo"
    saved.mkdir()
    photo.write_bytes(os.urandom(50_000))

    def serve():
        with lines.open("w") as out:
            words = ("--home", net.home("hq"), "--json", "recv", "--follow", "--save", saved)
            server = net.spawn("hq", CURRENT, *words, out=out)
        need(wait_for(lambda: "caught_up" in lines.read_text(), 30), "the server does not connect")
        return server

    server = serve()
    for relay in RELAYS:
        net.nodes.stop(relay)
        net.nodes.start(relay, program=CURRENT)
        time.sleep(3)
        net.settle()
    net.upgrade([])
    net.settle()
    folders = [net.root / "offline" / name for name in net.nodes.authorities]
    net.op("authority", "rotate-key", "--root-key", net.root_key, "--vouch-for", *folders)
    # A relay passes one greeting of a device on in 10 s.
    time.sleep(12)
    if control:
        server.terminate()
        server.wait()
        serve()
    time.sleep(20)
    net.recv("ana")
    sent = net.send("ana", "hq", "the bridge", "--attach", photo, must=False)
    assert sent.code == 0, sent.errors
    assert wait_for(lambda: any(it.is_file() and it.read_bytes() == photo.read_bytes() for it in saved.rglob("*")), 30)
