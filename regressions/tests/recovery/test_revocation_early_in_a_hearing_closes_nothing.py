"""A `revoke --yes` that exits with 3 in the first 3 s of a hearing leaves no mark, and the phone collects.

Cause: `is_held_up` (crates/authority/src/leader/admin/session/closed.rs) is false until `RELAYS_EXPECTED`
(crates/authority/src/leader/opening/mod.rs) has passed, so the request is only parked
(crates/authority/src/leader/admin/mod.rs), and is forgotten with its link.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.outages import PENDING, ask, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-201")
def test_revocation_early_in_a_hearing_closes_nothing(deploy, control):
    """Control: the same command comes 6 s later."""
    net = with_orders_for_ben(deploy)
    net.nodes.kill(*net.nodes)
    net.nodes.start(*net.nodes.authorities, *RELAYS[:2])
    need(wait_for(net.status, 60, 0.05), "no leader")
    if control:
        time.sleep(6)
    need(ask(net, "revoke", "--device", "ben", timeout="1s").code == PENDING, "it is not pending")
    need(wait_for(lambda: "blackout" in net.problems(), 30), "the authority waits for nobody")
    relays_return(net)
    assert net.recv("ben", "8s").texts == []
