"""A stolen issuer's key moves a phone into another zone, and so into that zone's mission. `revoke --issued-by` leaves
it there.

The command says *committed*, and the phone goes on getting the zone's orders. If the zone was the key's only act,
the command says that the key has done nothing. A `mission join` by the same key (the control) is undone.

Promise: docs/respond-to-a-theft.md: "close all that it has touched", "Put a device in a mission: takes the
membership away"; the help: "and all else that they opened".

Cause: crates/authority/src/state/directory/issue.rs sets the zone and keeps no issuer for it. `Undoing::of`
(crates/authority/src/leader/admin/issued_by/undo.rs) looks only at memberships on record.
"""

import time

import pytest

from harness.command import need
from harness.missions import filled, order_gets_to, time_of_loss, undo_key


@pytest.mark.bug("permit-204")
def test_issued_by_takes_back_a_membership_by_zone(net, control):
    net.add("hq", "ben", zone="north")
    net.add("eve", mission="harbour", zone="south")
    filled(net, "north-alerts", "zone:north")
    kim = net.add_operator("kim", "issuer")
    need(not order_gets_to(net, "hq", "north-alerts", "eve"), "she got the north's orders from the start")

    lost = time_of_loss()
    net.invite("spare", key=kim)
    if control:
        net.op("mission", "join", "north-alerts", "eve", key=kim)
    else:
        net.op("device", "import", net.sheet("eve.csv", "device,mission,zone", "eve,harbour,north"), key=kim)
    time.sleep(2)
    undone = undo_key(net, "kim", lost)
    need(undone.last.get("state") == "committed", undone)

    assert not order_gets_to(net, "hq", "north-alerts", "eve"), "the thief's phone still gets the north's orders"
