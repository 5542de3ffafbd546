"""A stolen key puts a phone into a filled mission, and takes it off the roster. The next good roster brings it back
with that membership, and `revoke --issued-by` misses it, before that roster or after.

Promise: docs/respond-to-a-theft.md: "Put a device in a mission: takes the membership away".

Cause: a leaver's place in a filled mission has no author, and on her return it gets the roster's
(crates/authority/src/state/directory/holds.rs).
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to, time_of_loss, undo_key

OTHERS = ("device,mission,zone,id", "hq,ridge,north,E100")
EVE = "eve,harbour,south,E217"


@pytest.mark.bug("permit-232")
@pytest.mark.parametrize("returns_first", [False, True])
def test_issued_by_takes_back_a_leavers_place(net, control, returns_first):
    net.enrol(*OTHERS, EVE)
    filled(net, "alerts", "zone:north")
    kim = net.add_operator("kim", "admin")

    lost = time_of_loss()
    net.op("mission", "join", "alerts", "eve", key=kim)
    if not control:
        net.sync(*OTHERS, options=ANY_NUMBER, key=kim)
    if returns_first:
        net.sync(*OTHERS, EVE, options=ANY_NUMBER)
    net.invite("spare", key=kim)
    undone = undo_key(net, "kim", lost)
    need(undone.last.get("state") == "committed", undone)
    net.sync(*OTHERS, EVE, options=ANY_NUMBER)

    assert not order_gets_to(net, "hq", "alerts", "eve")
