"""A relay whose folder is on a full system disk runs on 0.5.0, and does not start once it is upgraded.

Its `data` has a disk of its own, with room. Only the relay's log has the cause.

Promise: a relay with a full disk goes on releasing and revoking.

Cause: a full disk is borne by means of spare files, which 0.5.0 has not made (`reserve`,
crates/relay-node/src/notes.rs).
"""

import shutil

import pytest

from harness.command import CURRENT, released
from harness.disks import fill_phone


@pytest.mark.bug("custody-471")
def test_the_relay_goes_on_releasing(deploy, control):
    """Control: the disk has room."""
    net = deploy(program=released("0.5.0"), partitions=8, start=False)
    net.found()
    node = net.invite_relay("north-0")
    shutil.copytree(node.folder, net.root / "folder")
    net.mount(node.folder, 1)
    shutil.copytree(net.root / "folder", node.folder, dirs_exist_ok=True)
    net.mount(node.data, 256)
    # The inner mount must go first.
    net.mounts.reverse()
    net.nodes.start("north-0")
    net.first_relays(["south-0", "west-0"])
    net.pair("hq", "ana")
    net.send("hq", "ana", "hold the bridge")
    if not control:
        fill_phone(node.folder, 0)
    net.nodes.stop("north-0")
    net.nodes.start("north-0", program=CURRENT)
    net.nodes.restart(*net.nodes.authorities)
    assert net.becomes_well(40), net.nodes.log("north-0").read_text().splitlines()[-1]
