"""Under 0.5.0, `suspend --issued-by` stops the orders of a filled mission that a stolen key has joined a phone to.
That phone is off the roster during the upgrade. When a roster lists it again, the orders flow.

Promise: docs/missions.md: "Its orders wait, also after a time off the roster".

Cause: the upgrade suspended only the acts behind memberships on record (crates/authority/src/leader/tending.rs).
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to, time_of_loss, undo_key

OTHERS = ("device,mission,id,zone", "hq,ridge,E100,north")
EVE = "eve,harbour,E217,south"


def suspended_joining(net, eve):
    net.enrol(*OTHERS, EVE)
    filled(net, "alerts", "zone:north")
    kim = net.add_operator("kim", "admin")
    lost = time_of_loss()
    net.op("mission", "join", "alerts", "eve", key=kim)
    undone = undo_key(net, "kim", lost, "suspend")
    need(undone.last.get("state") == "committed", undone)
    if eve == "off-the-roster":
        net.sync(*OTHERS, options=ANY_NUMBER)
    return lost


@pytest.mark.bug("permit-460")
def test_a_suspension_outlasts_an_upgrade_off_the_roster(left_by, control):
    """Control: the phone leaves the roster only after the upgrade."""
    net, lost = left_by("0.5.0", suspended_joining, "listed" if control else "off-the-roster")
    net.upgrade_stopped()
    net.sync(*OTHERS, options=ANY_NUMBER)
    net.sync(*OTHERS, EVE, options=ANY_NUMBER)
    assert not order_gets_to(net, "hq", "alerts", "eve")

    net.op("resume", "--issued-by", "kim", "--since", lost, "--yes")
    assert order_gets_to(net, "hq", "alerts", "eve", patience="30s")
