"""A stolen key brings a leaver back as the fleet's lead, and takes her off the roster again. If a good operator had
once joined her to that mission as a plain member, `revoke --issued-by` misses it, and the next roster makes her lead.

Promise: docs/respond-to-a-theft.md: the command closes "all that it has touched".

Cause: a membership that dates from a return keeps the time of the first joining, even where the return gave it
another part (crates/authority/src/state/directory/fills.rs).
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to, time_of_loss, undo_key

OTHERS = ("device,mission,id", "hq,ridge,E100", "ana,ridge,E342")
EVE = "eve,harbour,E217"


@pytest.mark.bug("permit-261")
def test_issued_by_takes_back_a_lead_that_a_return_has_made(net, control):
    net.enrol(*OTHERS, EVE)
    filled(net, "everyone", "all")
    if not control:
        net.op("mission", "join", "everyone", "eve")
    kim = net.add_operator("kim", "admin")

    lost = time_of_loss()
    net.sync(*OTHERS, options=ANY_NUMBER, key=kim)
    net.op("mission", "join", "everyone", "eve", "--lead", key=kim)
    net.sync(*OTHERS, options=ANY_NUMBER, key=kim)
    net.invite("spare", key=kim)
    undone = undo_key(net, "kim", lost)
    need(undone.last.get("state") == "committed", undone)
    net.sync(*OTHERS, EVE, options=ANY_NUMBER)

    net.recv("eve")
    assert not order_gets_to(net, "eve", "everyone", "ana", patience="30s")
