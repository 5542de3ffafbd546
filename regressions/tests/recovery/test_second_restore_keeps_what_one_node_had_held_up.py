"""Any node's backup may begin the new history, so it must get the marks that only another node has kept."""

import pytest

from harness.command import need
from harness.outages import PENDING, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-203")
@pytest.mark.parametrize("keeper", ["authority-north", "authority-south"])
def test_second_restore_keeps_what_one_node_had_held_up(deploy, control, keeper):
    """Control: no node is wiped."""
    net, words = with_orders_for_ben(deploy), ("revoke", "--mission", "ridge")
    backup = net.backup()
    power_cut(net, backup)
    need(ask(net, *words).code == PENDING, "it is not pending")
    net.nodes.stop(*net.nodes.authorities)
    if not control:
        net.nodes.wipe(*(name for name in net.nodes.authorities if name != keeper))
    net.load_backup(backup)
    net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities)
    relays_return(net)
    assert "repeat that now" in net.advice()
    assert ask(net, *words, timeout="60s").code == 0
    assert net.recv("ben").texts == []
