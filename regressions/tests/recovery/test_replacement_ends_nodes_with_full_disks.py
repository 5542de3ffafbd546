"""`authority replace` makes the nodes with full disks exit at once, and all deliveries stop.

The nodes' disks fill from a common cause, and the network goes on from the reserve. The operator gives one zone a
new machine with room, by the manual's steps. The nodes that stay exit, though their reserve is unspent.

Cause: `change_roster` (crates/authority-node/src/node.rs) makes a failed write of `members.toml` fatal whenever the
nodes have changed. The reserve is only the log's, and `replace` (crates/authority-node/src/operations.rs) does not
ask whether the others have room.
"""

import time

import pytest

from harness.command import need
from harness.disks import with_small_disks_at_the_nodes
from harness.outages import ORDERS, exited


@pytest.mark.bug("restore-208")
def test_replacement_ends_nodes_with_full_disks(deploy, control):
    """Control: the disks have room. The replacement itself may be refused."""
    net = with_small_disks_at_the_nodes(deploy)
    net.pair("ana", "ben")
    for name in [] if control else net.nodes.authorities:
        net.fill_disk(name)
    time.sleep(5)
    net.send("ana", "ben", ORDERS)
    need(not exited(net), "a node did not outlast the full disk")
    address, folder = net.address(), net.root / "new-west"
    new = ("--dir", folder, "--zone", "west", "--address", address)
    key = net.op("authority", "prepare", "--from", net.nodes["authority-south"].folder, *new).last["key"]
    net._keep_authority("new-west", folder, address)
    net.nodes.start("new-west")
    net.op("authority", "replace", "west", "--address", address, "--key", key, "--timeout", "15s", must=False)
    time.sleep(12)
    staying = [name for name in exited(net) if name != "authority-west"]
    assert (staying, net.recv("ben", "10s").texts) == ([], [ORDERS])
