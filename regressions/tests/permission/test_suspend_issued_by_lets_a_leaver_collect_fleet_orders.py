"""A key in doubt has brought a leaver back. After `suspend --issued-by` is committed, her phone still collects the
whole fleet's orders.

It gets those that were held since her leaving, and all new ones. Her own mission's orders are stopped, and `revoke
--issued-by` (the control) stops both.

Promise: a committed suspension stops mail as a revocation does.

Cause: a suspended membership stays on record, and so counts as being "in any mission"
(crates/authority/src/state/directory/fills.rs, rules.rs). The membership in `everyone` that follows from it bears
its rule's issuer, so issued_by/undo.rs does not select it, and issued_by/edges.rs passes over the edge that the key
reopened, since it has no explicit term.
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to, time_of_loss, undo_key

ROSTER = ("device,mission,employee id", "hq,base,E100", "ben,ridge,E217", "eve,ridge,E342")


@pytest.mark.bug("permit-204")
def test_a_suspended_return_gets_no_fleet_order(net, control):
    net.enrol(*ROSTER)
    filled(net, "everyone", "all")
    kim = net.add_operator("kim", "issuer")
    need(order_gets_to(net, "hq", "everyone", "ben"), "the fleet's orders do not flow")
    net.sync(*ROSTER[:-1], options=ANY_NUMBER)
    need(not net.recv("eve").texts, "the leaver got the order")

    lost = time_of_loss()
    net.op("mission", "join", "ridge", "eve", key=kim)
    undone = undo_key(net, "kim", lost, "revoke" if control else "suspend")
    need(undone.last.get("state") == "committed", undone)

    held, gets_new = net.recv("eve").texts, order_gets_to(net, "hq", "everyone", "eve")
    assert not held and not gets_new, f"the leaver collects the held order {held}, and new ones: {gets_new}"
