"""Under 0.5.0, hq gives the fleet an order and then stops leading it. ana comes only after the upgrade. The accepted
order ends as `not_member`, though both are members.

Promise: docs/missions.md: when a lead stops leading, its orders "that were accepted fare as in any other mission".

Cause: relays keep such an order only by its grant's `not_led` (`check_order`, crates/gate/src/check.rs), which 0.5.0
never wrote. The upgrade (crates/authority/src/leader/tending.rs) does not issue a former lead's grants again.
"""

import pytest

from harness.missions import fleet

STEP_DOWN = ("mission", "join", "everyone", "hq", "--no-lead", "--yes", "--timeout", "60s")


def leads_order(net, lead):
    net.team("hq", "ana")
    fleet(net, "hq")
    net.order("hq", "everyone", "Leave the valley")
    if lead == "steps-down":
        net.op(*STEP_DOWN)


@pytest.mark.bug("permit-722")
def test_a_former_leads_order_outlasts_the_upgrade(left_by, control):
    """Control: hq stops leading only after the upgrade."""
    net, _ = left_by("0.5.0", leads_order, "stays" if control else "steps-down")
    net.upgrade_stopped()
    net.op(*STEP_DOWN)

    came = net.recv("ana", "60s")
    assert came.texts == ["Leave the valley"], came
