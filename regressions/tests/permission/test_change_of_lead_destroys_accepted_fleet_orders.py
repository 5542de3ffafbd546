"""When the lead of a self-filling mission hands over to another, its accepted orders are destroyed as `not_member`.
Nobody has left.

`mission join everyone hq --no-lead` asks nothing, and both ends stay members. Another mission keeps their edge
open. The order is not held: it ends for good as soon as the phone connects. In an ordinary mission (the control) it
is delivered.

Cause: a grant names a filled mission only for a lead, or for one who has *left* as a lead
(crates/authority/src/state/directory/fills.rs). The gate takes an order that its grant no longer lists for one
whose joining a restore has lost (crates/gate/src/check.rs).
"""

import time

import pytest

from harness.command import need
from harness.missions import filled, members


@pytest.mark.bug("permit-207")
def test_a_former_leads_accepted_order_is_not_destroyed(net, control):
    net.team("hq", "night-desk", "ana")
    if control:
        net.op("mission", "join", "everyone", "ana", "night-desk")
    filled(net, "everyone", "named" if control else "all")
    net.recv("hq")
    need(net.order("hq", "everyone", "Leave the valley").last["state"] == "accepted", "the order was not accepted")

    net.op("mission", "join", "everyone", "night-desk", "--lead")
    net.op("mission", "join", "everyone", "hq", "--no-lead", "--yes")
    need({"hq", "ana"} <= members(net, "everyone"), "one end has left")
    time.sleep(2)
    got = net.recv("ana")
    # To hold the order meanwhile would be a fix too.
    net.op("mission", "join", "everyone", "hq", "--lead")
    assert got.texts + net.recv("ana").texts == ["Leave the valley"], f"the accepted order is gone: {got}"
