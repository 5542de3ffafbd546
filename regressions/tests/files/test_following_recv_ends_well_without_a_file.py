"""`recv --follow --timeout --save` prints a bundle and exits with 0, and has not fetched that bundle's file.

Promise (docs/commands.md): if a file has not come whole, the last line is `delayed` with the reason `files`.

Cause: that way out of `collect` (crates/postern/src/field/recv.rs) took it that all files had come.
Control: the link is quick.
"""

import os

import pytest

from harness.command import MIB, need
from harness.http_proxy import start_proxy
from harness.links import Paths


@pytest.mark.bug("file-400")
def test_exit_0_means_that_each_printed_file_is_saved(net, control):
    net.pair("hq", "ana")
    chart, saved = net.root / "map.pdf", net.root / "saved"
    chart.write_bytes(os.urandom(5 * MIB))
    net.send("hq", "ana", "The map", "--attach", chart)
    port = start_proxy(net, lambda _: b"HTTP/1.1 200 OK\r\n\r\n", Paths(net, bytes_per_second=200_000).routes)
    link = [] if control else ["--proxy", f"http://127.0.0.1:{port}"]
    got = net.dev("ana", "recv", "--follow", "--save", saved, *link, "--timeout", "10s", must=False)
    need(got.texts == ["The map"], got)
    assert got.code == 3 or [*saved.glob("*.pdf")], got
