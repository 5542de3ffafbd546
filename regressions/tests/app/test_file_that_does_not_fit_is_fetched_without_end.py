"""A phone with 3 MB free fetches an unasked file of 8 MB again and again, as fast as its link goes, and keeps none of
it.

On loopback that is some 200 MB in 30 s. Its link is dropped each second, and its state flickers between "Up to
date.", "No connection" and "storage is full". Under a quota, which the app's own tests use, it fetches nothing and
says "This phone has no room for it". Plain mail that does not fit loops too: 12 bundles of 700 KB cost 110 MB in 18
s.

Promise (docs/app.md): up to 10 MB of a message's files come unasked. A file with no room waits at the relays
(`FileState::NoRoom`).

Cause: room is tried for by lengthening the files (crates/app-store/src/copies.rs). That makes a hole, which takes
no block, so it succeeds on a full disk, and `has_room_for` says yes (crates/app-store/src/log.rs). The write then
fails, the device hangs up, and asks for the file again (crates/device-core/src/inbox/files/fetch.rs).
"""

import os
import shutil
import time

import pytest

from harness.browser import team


@pytest.mark.bug("app-8")
def test_the_file_costs_no_more_than_thrice_its_size(deploy, control):
    net, ana = team(deploy, prepare=lambda phone: phone.net.mount(phone.profile, 96))
    time.sleep(5)
    if not control:
        (ana.profile / "videos").write_bytes(bytes(shutil.disk_usage(ana.profile).free - 3_000_000))
    file = net.root / "map.pdf"
    file.write_bytes(os.urandom(8_000_000))
    net.dev("hq", "send", "--to", "ana", "--attach", file, "--", "The new map")
    ana.expect("The new map")
    time.sleep(30)
    megabytes = sum(path.bytes_down for path in ana.paths.values()) // 1_000_000
    assert megabytes <= 24
