"""Nodes that start from their stored folders keep nothing closed for a `revoke --yes`, and the phone collects.

All three machines are lost, and the operator starts the copies from offline storage, with no backup. They wait for
relays. docs/authority.md has a revocation asked for "before you start the relays", so that deliveries wait for it.
It exits with 3, and leaves no mark. The relays start and give everything back, deliveries open, and the phone gets
its mail.

Cause: `is_held_up` is false while the log is `unfounded` (crates/authority/src/leader/admin/session/closed.rs), and
`turn_away` sets a mark only in a closed log (crates/authority/src/leader/admin/session/brake.rs).
"""

import time

import pytest

from harness.command import need, wait_for
from harness.outages import PENDING, ask, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-201")
def test_revocation_at_rebuilt_nodes_closes_nothing(deploy, control):
    """Control: the nodes lose only `data`, and keep the rest of their folders."""
    net = with_orders_for_ben(deploy)
    net.nodes.kill(*net.nodes)
    for name in net.nodes.authorities:
        (net.nodes.wipe if control else net.use_stored_copy)(name)
    net.nodes.start(*net.nodes.authorities)
    need(wait_for(net.status, 60), "no leader")
    time.sleep(6)
    need(ask(net, "revoke", "--device", "ben", timeout="8s").code == PENDING, "it is not pending")
    relays_return(net, relays_up=0)
    assert net.recv("ben", "8s").texts == []
