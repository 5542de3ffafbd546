"""`status` says `All is well.` while all three authority nodes are on full disks, and will exit within hours.

It adds that the network "can take 1 more failure, of any node". The nodes know, log an error, and raise the gauge
on which an alert pages. docs/status.md says to run `status` when an alert fires, and that then denies it.

Cause: `has_room` goes only to the log and the metrics (crates/authority-node/src/run.rs, health.rs). `NodeNews`
(crates/authority/src/nodes.rs) has no field for it, so the diagnosis never hears of it.
"""

import pytest

from harness.command import need, wait_for
from harness.disks import with_small_disks_at_the_nodes


@pytest.mark.bug("restore-208")
def test_status_is_well_while_every_nodes_disk_is_full(deploy, control):
    """Control: the disks have room, and all is well."""
    net = with_small_disks_at_the_nodes(deploy)
    net.pair("ana", "ben")
    if control:
        assert wait_for(lambda: net.advice().startswith("All is well."), 30, 2)
        return
    for name in net.nodes.authorities:
        net.fill_disk(name)
    logs = [net.nodes.log(name) for name in net.nodes.authorities]
    need(wait_for(lambda: all("the disk is full" in log.read_text() for log in logs), 90), "the nodes have not noticed")
    assert wait_for(lambda: any("disk" in it["message"] for it in net.status().get("problems", [])), 20, 2), (
        net.advice()
    )
