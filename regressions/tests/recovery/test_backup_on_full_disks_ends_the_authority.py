"""`authority backup` makes a leader with a full disk exit. It then asks the next leader, which exits too.

The nodes' disks are full, and the network goes on from the reserve, as promised. One backup, such as the package's
daily one, ends two nodes within seconds, and with them all deliveries and revocations. Where systemd starts the
nodes again, the command ends each new leader for as long as its timeout lasts, which is 10 minutes in
`packaging/back-up`. Mail then flows in between, but no revocation commits, since no leader lasts for 10.2 s.

Cause: `back_up` (crates/authority-node/src/operations.rs) triggers a snapshot without asking `has_room`
(crates/authority-node/src/storage/room.rs), and a snapshot that cannot be written is fatal to Raft
(crates/authority-node/src/storage/machine.rs).
"""

import time

import pytest

from harness.command import need
from harness.disks import with_small_disks_at_the_nodes
from harness.outages import ORDERS, exited


@pytest.mark.bug("restore-208")
def test_backup_on_full_disks_ends_the_authority(deploy, control):
    """Control: the disks are as full, and no backup is taken. The backup itself may fail."""
    net = with_small_disks_at_the_nodes(deploy)
    net.pair("ana", "ben")
    for name in net.nodes.authorities:
        net.fill_disk(name)
    time.sleep(5)
    net.send("ana", "ben", ORDERS)
    need(not exited(net), "a node did not outlast the full disk")
    if not control:
        net.op("authority", "backup", net.root / "backup", "--timeout", "15s", must=False)
    time.sleep(12)
    assert (exited(net), net.recv("ben", "10s").texts) == ([], [ORDERS])
