"""A sender is restored from a backup between a bundle and its file. The file stays *coming* until it expires.

Nobody has its pieces any more. Though the restored sender connects and writes again, each `recv --save` of the
recipient waits out its timeout and exits with 3.

Promise: a file's end is told (docs/device-library.md), and a notice stands for what will not come
(docs/promises.md).

Cause: `end_dead_files` (crates/device-core/src/inbox/files/mod.rs) ends a file only by expiry or revocation, and
only its sender's store, which has forgotten it, could fence it. Control: the sender is not restored.
"""

import pytest

from harness.command import MIB, need
from harness.files import make_file, send_text_but_not_file
from harness.library import HOUR, load


@pytest.mark.parametrize(
    "writes_again",
    [pytest.param(True, marks=pytest.mark.bug("file-5")), pytest.param(False, marks=pytest.mark.bug("file-22"))],
)
def test_a_file_that_nobody_has_ends(net, control, writes_again):
    net.team("ana", "hq")
    net.copy("ana", "backup")
    ana = load(net, "ana")
    send_text_but_not_file(ana, ["hq"], str(make_file(net, "film", 5 * MIB)), HOUR)
    ana.close()
    if not control:
        net.copy("backup", "ana")
    if writes_again:
        net.send("ana", "hq", "I am back")
    net.recv("ana")
    need(len(net.recv("hq").bundles) == 1 + writes_again, "the texts did not come")
    for _ in range(2):
        got = net.dev("hq", "recv", "--save", net.root / "in", "--timeout", "12s", must=False)
        net.recv("ana")
    assert got.code == 0, net.dev("hq", "files").records
