"""Under 0.5.0, hq gives the fleet an order and then stops leading it. ana comes only after the upgrade. The accepted
order ends as `not_member`, though both are members.

Promise: docs/missions.md: when a lead stops leading, its orders "that were accepted fare as in any other mission".

Cause: relays keep such an order only by its grant's `not_led` (`check_order`, crates/gate/src/check.rs), which 0.5.0
never wrote. The upgrade (crates/authority/src/leader/tending.rs) does not issue a former lead's grants again.
"""

import pytest

from harness.command import released
from harness.deployment import RELAYS
from harness.missions import fleet

STEP_DOWN = ("mission", "join", "everyone", "hq", "--no-lead", "--yes", "--timeout", "60s")


@pytest.mark.bug("permit-722")
def test_a_former_leads_order_outlasts_the_upgrade(deploy, control):
    """Control: hq stops leading only after the upgrade."""
    net = deploy(released("0.5.0"), partitions=8)
    net.team("hq", "ana")
    fleet(net, "hq")
    net.order("hq", "everyone", "Leave the valley")
    if not control:
        net.op(*STEP_DOWN)
    net.upgrade(RELAYS)
    net.settle()
    net.op(*STEP_DOWN)

    came = net.recv("ana", "60s")
    assert came.texts == ["Leave the valley"], came
