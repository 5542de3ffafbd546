"""A key for one mission stops every mission's deliveries, by a request that it may not make. It cannot undo that.

During a blackout, harbour's revoker names a phone of ridge, which an open authority refuses. When every relay is
back, nothing is delivered to anyone. Her repeat is refused, and so is her `resume-deliveries`. `status` tells
whoever has an unlimited key to "repeat that now".

Cause: `hold_up` sets the mark before any check of the key's scope (crates/authority/src/leader/admin/mod.rs,
against :275), and `Mark::is_revokers` (crates/authority/src/state/brake.rs) later looks only at the role.
"""

import pytest

from harness.command import need
from harness.outages import ORDERS, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-205")
def test_key_for_one_mission_stops_all_deliveries(deploy, control):
    """Control: she asks for nothing during the wait. It is enough if she can give her own request up."""
    net, words = with_orders_for_ben(deploy), ("revoke", "--device", "ana")
    net.add("hal", mission="harbour")
    rita = net.add_operator("rita", "revoker", "--mission", "harbour")
    need(ask(net, *words, key=rita).code == 1, "she may do that")
    power_cut(net)
    if not control:
        ask(net, *words, key=rita)
    relays_return(net)
    ask(net, *words, key=rita)
    ask(net, "authority", "resume-deliveries", key=rita)
    assert net.recv("ben", "20s").texts == [ORDERS], net.advice()
