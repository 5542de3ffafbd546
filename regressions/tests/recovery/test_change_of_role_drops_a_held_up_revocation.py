"""Giving an operator another role silently drops the revocation that she had asked for, and the phone collects.

During a blackout the revoker kim asks to revoke a stolen phone, and hears that deliveries stay closed for it.
`status` lists it. Before she repeats it, an admin runs `operator renew kim --role issuer`, which exits with 0 and
says nothing of this. Deliveries open, `status` says `All is well.`, and the phone gets its mail. This is
restore-143, by a change of role.

Cause: crates/authority/src/leader/reign.rs lifts, at every poll, each mark whose key is no revoker's *now*
(`Mark::is_revokers`, crates/authority/src/state/brake.rs), also one that the whole log has found good before.
"""

import pytest

from harness.command import need
from harness.outages import PENDING, ask, is_held_up, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-202")
def test_change_of_role_drops_a_held_up_revocation(deploy, control):
    """Control: the renewal keeps her role."""
    net = with_orders_for_ben(deploy)
    kim = net.add_operator("kim", "revoker")
    power_cut(net)
    need(ask(net, "revoke", "--device", "ben", key=kim).code == PENDING, "it is not pending")
    relays_return(net)
    need(is_held_up(net), "it is not held up")
    net.op("operator", "renew", "kim", "--role", "revoker" if control else "issuer", "--timeout", "8s", must=False)
    assert net.recv("ben", "8s").texts == []
