"""A restore forgets a held-up revocation unless all three nodes are restored. The phone collects.

`absent`: one node is still off after a power cut, and so lacks the mark. The other two are restored. The third comes
back with a log that is newer than the backup, so they go on from that. No node was wiped.

`keeper`: two nodes lose their data, and get a newer backup than the first restore had. The third has the mark.

Promise: "Another restore keeps these requests, if any one node still has its `data`" (docs/authority.md).

Cause: in `settle_history` (crates/authority-node/src/admission.rs) only a backup that begins a history gets the marks,
and only those of nodes that hold a backup too.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.outages import KEPT, ask, power_cut, relays_return, with_orders_for_ben

TWO, THIRD = ["authority-north", "authority-south"], "authority-west"


def hold_up(net):
    need(KEPT in ask(net, "revoke", "--device", "ben", timeout="8s").errors, "it is not held up")
    net.nodes.stop(*net.nodes.authorities)


@pytest.mark.bug("restore-231")
def test_absent_nodes_log_drops_a_held_up_revocation(deploy, control):
    """Control: the third node is restored too."""
    net = with_orders_for_ben(deploy)
    backup = net.backup()
    time.sleep(2)
    net.nodes.kill(*net.nodes)
    net.nodes.start(*TWO, *RELAYS[:2])
    need(wait_for(lambda: "blackout" in net.problems(), 60), "the authority waits for nobody")
    hold_up(net)
    net.load_backup(backup, *TWO, *([THIRD] if control else []))
    net.nodes.start(*net.nodes.authorities)
    relays_return(net)
    assert net.recv("ben", "8s").texts == []


@pytest.mark.bug("restore-231")
def test_newer_backup_drops_what_a_keeper_has_held_up(deploy, control):
    """Control: the third node is restored too."""
    net = with_orders_for_ben(deploy)
    older = net.backup("older")
    time.sleep(2)
    newer = net.backup("newer")
    power_cut(net, older, relays_up=0)
    hold_up(net)
    net.nodes.wipe(*TWO)
    net.load_backup(newer, *TWO, *([THIRD] if control else []))
    net.nodes.start(*net.nodes.authorities)
    relays_return(net, relays_up=0)
    assert net.recv("ben", "8s").texts == []
