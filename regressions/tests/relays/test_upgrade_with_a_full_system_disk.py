"""A relay whose folder is on a full system disk runs on 0.5.0, and does not start once it is upgraded.

Its `data` has a disk of its own, with room. Only the relay's log has the cause.

Promise: a relay with a full disk goes on releasing and revoking.

Cause: a full disk is borne by means of spare files, which 0.5.0 has not made (`reserve`,
crates/relay-node/src/notes.rs).
"""

import shutil

import pytest

from harness.disks import fill_phone, move_to_small_disk


def waiting_order(net):
    net.pair("hq", "ana")
    net.send("hq", "ana", "hold the bridge")


@pytest.mark.bug("custody-471")
def test_the_relay_goes_on_releasing(left_by, control):
    """Control: the disk has room."""
    net, _ = left_by("0.5.0", waiting_order, disks={"north-0": 256})
    node = net.nodes["north-0"]
    data = node.data.rename(net.root / "data")
    move_to_small_disk(net, node.folder, 1)
    net.mount(node.data, 256)
    shutil.copytree(data, node.data, dirs_exist_ok=True)
    # The inner mount must go first.
    net.mounts.reverse()
    if not control:
        fill_phone(node.folder, 0)
    net.nodes.start(*net.nodes)
    assert net.becomes_well(40), net.nodes.log("north-0").read_text().splitlines()[-1]
