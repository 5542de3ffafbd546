"""`recv --save` prints a bundle, ends with `caught_up` and exit code 0, and has not fetched that bundle's file.

The bundle comes while `recv` sends what was queued, which on a slow link takes long. A script that trusts the exit code
does not come back for the file, and no relay wakes a phone for one.

Promise (docs/commands.md): if a file has not come whole, the last line is `delayed` with the reason `files`.

Cause: `collect` (crates/postern/src/field/recv.rs) judges the files before `finish_sending` and `tell_late_mail`.
"""

import os

import pytest

from harness.command import MIB, Answer, need, wait_for
from harness.http_proxy import start_proxy
from harness.links import Paths


@pytest.mark.bug("file-310")
def test_exit_0_means_that_each_printed_file_is_saved(net, control):
    net.team("hq", "ana")
    photo, chart, saved = net.root / "photo.jpg", net.root / "map.pdf", net.root / "saved"
    photo.write_bytes(os.urandom(2 * MIB))
    chart.write_bytes(os.urandom(5 * MIB))
    paths = Paths(net, bytes_per_second=300_000)
    port = start_proxy(net, lambda _: b"HTTP/1.1 200 OK\r\n\r\n", paths.routes)
    link = ("--proxy", f"http://127.0.0.1:{port}")
    queued = net.send("ana", "hq", "A photo", "--attach", photo, *link, "--timeout", "0", must=False)
    need(queued.code == 3, queued)
    if control:
        net.send("hq", "ana", "The map", "--attach", chart)
    recv = net.spawn_dev("ana", "recv", "--save", saved, *link, "--timeout", "120s")
    if not control:
        need(wait_for(lambda: paths.bytes > MIB // 2, 60, 0.05), "she uploads nothing")
        net.send("hq", "ana", "The map", "--attach", chart)
    printed = recv.communicate()[0].decode()
    got = Answer(recv.returncode, printed)
    need(got.texts == ["The map"], got)
    assert got.code == 3 or [*saved.glob("*.pdf")], got
