"""A roster drops a lead of a filled mission while `suspend --issued-by` holds that membership. The sync passes her
over, so after `resume --issued-by` she commands the fleet again.

Promise: docs/missions.md: "Once no roster does, `--members` decides", and that makes no leads.

Cause: a sync leaves a suspended membership alone where the fill covers the device, its part included
(crates/authority/src/leader/admin/roster/roster_sync.rs).
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to, time_of_loss, undo_key

ROSTER = ("device,mission,lead", "hq,ridge,", "ana,ridge,", "eve,harbour,")


@pytest.mark.bug("permit-262")
def test_a_roster_ends_a_suspended_lead(net, control):
    net.enrol(*ROSTER)
    filled(net, "everyone", "all")
    kim = net.add_operator("kim", "admin")

    lost = time_of_loss()
    net.sync(*ROSTER, "eve,everyone,yes", options=ANY_NUMBER, key=kim)
    undone = undo_key(net, "kim", lost, "suspend")
    need(undone.last.get("state") == "committed", undone)
    if not control:
        net.sync(*ROSTER, options=ANY_NUMBER)
    net.op("resume", "--issued-by", "kim", "--since", lost, "--yes")
    if control:
        net.sync(*ROSTER, options=ANY_NUMBER)

    net.recv("eve")
    assert not order_gets_to(net, "eve", "everyone", "ana", patience="30s")
