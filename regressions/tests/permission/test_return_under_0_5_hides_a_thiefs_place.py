"""Under 0.5.0, a stolen key's roster lists ana in another zone's mission. The owners' rosters leave her out for a
night, and list her again without that mission. After the upgrade `revoke --issued-by` finds nothing, and she collects
its orders.

Promise: docs/respond-to-a-theft.md: the command closes all that the key has touched, or lists it as *NOT undone*.

Cause: 0.5.0 gave a returning leaver all her places back, under the issue of the roster that listed her again.
`earlier_grounds` (crates/authority/src/leader/admin/roster/origins.rs) traces such a place to a joining by name, but
not to a roster.
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, members, order_gets_to, time_of_loss, undo_key

OTHERS = ("device,mission,id,zone", "hq,base,E100,north", "ben,ridge,E341,north")
ANA = "ana,ridge,E217,south"


def thiefs_place(net, ana):
    net.enrol(*OTHERS, ANA)
    filled(net, "alerts", "zone:north")
    kim = net.add_operator("kim", "admin")
    lost = time_of_loss()
    net.sync(*OTHERS, "ana,ridge; alerts,E217,south", options=ANY_NUMBER, key=kim)
    if ana == "off-for-a-night":
        net.sync(*OTHERS, options=ANY_NUMBER)
    net.sync(*OTHERS, ANA, options=ANY_NUMBER)
    return lost


@pytest.mark.bug("permit-721")
def test_a_thiefs_place_is_undone_after_a_night_off_the_roster(left_by, control):
    """Control: she is never off the roster."""
    net, lost = left_by("0.5.0", thiefs_place, "never-off" if control else "off-for-a-night")
    net.upgrade_stopped()

    undone = undo_key(net, "kim", lost)
    need(order_gets_to(net, "hq", "alerts", "ben", patience="30s"), "a member gets no order")
    assert not net.recv("ana").texts, undone


def thiefs_and_owners_places(net):
    cy = "cy,ridge,E218,south"
    net.enrol(*OTHERS, ANA, cy)
    filled(net, "alerts", "zone:north")
    lent = [row.replace("ridge", "ridge; alerts") for row in (ANA, cy)]
    net.sync(*OTHERS, ANA, lent[1], options=ANY_NUMBER)
    kim = net.add_operator("kim", "admin")
    lost = time_of_loss()
    net.sync(*OTHERS, *lent, options=ANY_NUMBER, key=kim)
    for _ in range(2):
        net.sync(*OTHERS, options=ANY_NUMBER)
        net.sync(*OTHERS, ANA, cy, options=ANY_NUMBER)
    return lost


@pytest.mark.bug("permit-721")
def test_only_the_thiefs_places_are_undone_after_two_nights(left_by):
    """The owners' roster has given cy the same kind of place, before the key was lost."""
    net, lost = left_by("0.5.0", thiefs_and_owners_places)
    net.upgrade_stopped()
    need({"ana", "cy"} <= members(net, "alerts"), "the returns gave no place back")

    undone = undo_key(net, "kim", lost)
    assert members(net, "alerts") == {"hq", "ben", "cy"}, undone
