"""A second restore forgets a held-up revocation, though the nodes kept their disks, and the phone collects.

Promise (P2): "A revocation that a restore holds up is not done until it is repeated. Deliveries wait for that."
docs/authority.md warns of this case, but docs/known-issues.md calls only a wipe beyond a fix, and 0.4.0 survived
it.

Cause: the mark is only in the log (crates/authority/src/state/brake.rs), which `restore` sets aside unread
(crates/authority-node/src/storage/backup.rs).
"""

import pytest

from harness.command import need
from harness.outages import PENDING, ask, is_held_up, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-203")
def test_second_restore_forgets_a_held_up_revocation(deploy, control):
    """Control: the nodes only restart."""
    net = with_orders_for_ben(deploy)
    backup = net.backup()
    power_cut(net, backup)
    need(ask(net, "revoke", "--mission", "ridge").code == PENDING, "it is not pending")
    need(is_held_up(net), "it is not held up")
    net.nodes.stop(*net.nodes.authorities)
    if not control:
        net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities)
    relays_return(net)
    assert net.recv("ben", "8s").texts == []
