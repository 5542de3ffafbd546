"""An application that follows 0.5.0's manual wakes, syncs, saves the files that have come, and ends. It leaves them in
its store. Once those add up to 32 MiB it never gets another, though each `sync` is done and its disk is empty.

Promise: a program that follows an earlier manual keeps working.

Cause: only removing a file was remembered as a sign that the application knows of files
(crates/device-core/src/inbox/files/mod.rs). Control: the first file is small.
"""

import pytest

from harness.command import MIB, need, wait_for
from harness.files import attach, incoming, make_file
from harness.library import load, seconds


def wake(net):
    ana = load(net, "ana")
    need(wait_for(lambda: ana.sync(seconds(60)).is_done(), 180), "the mail was not collected")
    for file in ana.files():
        if file.state.name == "DELIVERED":
            ana.save_file(file.number, str(net.root / f"saved-{file.number}"))
    states = incoming(ana)
    ana.close()
    return states


@pytest.mark.bug("file-410")
def test_the_next_file_comes(net, control):
    net.team("hq", "ana")
    attach(net, "hq", "ana", make_file(net, "map", MIB if control else 33 * MIB), "--timeout", "120s")
    need(wake(net) == {"map": "DELIVERED"}, "the map did not come")
    attach(net, "hq", "ana", make_file(net, "photo"))
    assert wake(net)["photo"] == "DELIVERED"


@pytest.mark.bug("file-413")
def test_its_first_sync_brings_all_files(net, control):
    net.team("hq", "ana")
    attach(net, "hq", "ana", make_file(net, "map", MIB if control else 33 * MIB), "--timeout", "120s")
    attach(net, "hq", "ana", make_file(net, "photo"))
    assert wake(net) == {"map": "DELIVERED", "photo": "DELIVERED"}
