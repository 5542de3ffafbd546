"""`suspend --issued-by` stops the orders of a filled mission that a stolen key has put a phone into. If one roster
then leaves the phone out and the next lists it again, they flow, though nobody has resumed anything.

Promise: docs/missions.md: a sync "lifts no revocation or suspension".

Cause: a leaving takes the suspension's place (crates/authority/src/state/directory/holds.rs), while the thief's
reservation, zone or lifted exception stays and brings the phone back.
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to, time_of_loss, undo_key

OTHERS = ("device,mission,id", "hq,ridge,E100")
EVE = "eve,harbour,E217"
WITH_ZONES = ("device,mission,id,zone", "hq,ridge,E100,north")


@pytest.mark.bug("permit-260")
@pytest.mark.parametrize("act", ["joining", "zone", "lifted exception"])
def test_a_suspension_outlasts_a_night_off_the_roster(net, control, act):
    net.enrol(*WITH_ZONES, f"{EVE},{'north' if act == 'lifted exception' else 'south'}")
    filled(net, "alerts", "zone:north")
    if act == "lifted exception":
        net.op("mission", "leave", "alerts", "eve", "--yes")
    kim = net.add_operator("kim", "admin")

    lost = time_of_loss()
    if act == "joining":
        net.op("mission", "join", "alerts", "eve", key=kim)
    elif act == "zone":
        net.sync(*WITH_ZONES, f"{EVE},north", options=ANY_NUMBER, key=kim)
    else:
        net.sync(*OTHERS, EVE, "eve,alerts,E217", options=ANY_NUMBER, key=kim)
    undone = undo_key(net, "kim", lost, "suspend")
    need(undone.last.get("state") == "committed", undone)
    if not control:
        net.sync(*OTHERS, options=ANY_NUMBER)
    net.sync(*OTHERS, EVE, options=ANY_NUMBER)

    net.recv("hq")
    assert not order_gets_to(net, "hq", "alerts", "eve", patience="30s")
