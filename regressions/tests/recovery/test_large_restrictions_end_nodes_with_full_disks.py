"""On full disks, requests that may take permission away spend the reserve within minutes, and the nodes exit.

None of them is refused, not even the resumptions, which only give.

Promise: no request ends a node.

Cause: `check_room` (crates/authority/src/leader/admin/session/room.rs) is asked only for imported rows and renewals.
"""

import pytest

from harness.command import need, wait_for
from harness.disks import with_small_disks_at_the_nodes
from harness.outages import ask, exited

DEVICES = 40_000


@pytest.mark.heavy
@pytest.mark.bug("restore-239")
def test_large_restrictions_end_nodes_with_full_disks(deploy, control):
    """Control: the disks have room. Any of the requests may be refused."""
    net = with_small_disks_at_the_nodes(deploy, 128)
    net.crowd(DEVICES, 0)
    everyone = net.sheet("everyone.txt", *(f"d{n}" for n in range(DEVICES)))
    if not control:
        for name in net.nodes.authorities:
            net.fill_disk(name)
        need(wait_for(lambda: "authority_disk_full" in net.problems(), 30), "no disk is full")
    for verb in ["suspend", "resume"] * 10:
        if ask(net, verb, "--file", everyone, timeout="40s").code:
            break
    assert exited(net) == []
