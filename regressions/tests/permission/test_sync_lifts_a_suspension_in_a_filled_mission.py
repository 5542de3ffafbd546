"""A stolen key's roster moves a phone into a zone, and lists it in that zone's mission. `suspend --issued-by` stops its
orders, but the next roster, which has no zones, lets them flow again.

Promise: docs/missions.md: a sync "lifts no revocation or suspension".

Cause: the sync ends the suspended membership on record, and the fill keeps the phone by the thief's zone
(crates/authority/src/leader/admin/roster/roster_sync.rs).
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to, time_of_loss, undo_key


@pytest.mark.bug("permit-231")
def test_a_sync_lifts_no_suspension(net, control):
    others = ("device,mission,zone", "hq,ridge,north")
    net.enrol(*others, "eve,harbour,south")
    filled(net, "alerts", "zone:north")
    kim = net.add_operator("kim", "admin")

    lost = time_of_loss()
    net.sync(*others, f"eve,harbour{'' if control else '; alerts'},north", options=ANY_NUMBER, key=kim, meant=True)
    undone = undo_key(net, "kim", lost, "suspend")
    need(undone.last.get("state") == "committed", undone)
    net.sync("device,mission", "hq,ridge", "eve,harbour", options=ANY_NUMBER)

    assert not order_gets_to(net, "hq", "alerts", "eve")
    net.op("resume", "--issued-by", "kim", "--since", lost, "--yes")
    assert order_gets_to(net, "hq", "alerts", "eve"), "nothing ends the suspension"
