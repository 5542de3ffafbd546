"""`recv --save` prints `caught_up` before the files that it then fetches.

Promise: docs/commands.md: `caught_up` is "the last line", for exit code 0. A reader that stops there misses files.

Cause: crates/postern/src/field/recv.rs prints it before it waits for files, and again, even before exit 3.
"""

import os

import pytest

from harness.command import MIB, need


@pytest.mark.bug("file-17")
def test_caught_up_is_the_last_line(net, control):
    net.pair("ana", "desk")
    (net.root / "photo.bin").write_bytes(os.urandom(20 * MIB))
    net.send("ana", "desk", "The bridge", *([] if control else ["--attach", net.root / "photo.bin"]))

    answer = net.dev("desk", "recv", "--save", net.root / "saved")
    events = [record["event"] for record in answer.records]
    need(control or "file" in events, answer)
    assert "caught_up" not in events[:-1], events
