"""Under 0.5.0, `--members named` puts ana out of a filled mission while its order waits for her. After the upgrade the
lead's broken phone is replaced, and she collects that order.

Promise: docs/missions.md: "Once a leaving is committed, no relay hands that mission's orders to or from the leaver".

Cause: the upgrade's revocation names the dropouts only of missions that are still filled (`inherited`,
crates/authority/src/leader/tending.rs). Nothing but a leaving stops a replaced sender's order
(crates/gate/src/check.rs).
"""

import pytest

from harness.command import need
from harness.missions import fleet, members

NARROW = ("mission", "set", "everyone", "--members", "named", "--talk", "announce", "--timeout", "60s")


def fleets_order(net, mission):
    net.team("hq", "ana")
    fleet(net, "hq")
    net.order("hq", "everyone", "last night's orders")
    if mission == "narrowed":
        net.op(*NARROW)


@pytest.mark.bug("permit-322")
def test_one_who_was_put_out_before_the_upgrade_gets_no_order(left_by, control):
    """Control: the mission is narrowed only after the upgrade."""
    net, _ = left_by("0.5.0", fleets_order, "filled" if control else "narrowed")
    net.upgrade_stopped()
    net.op(*NARROW)
    need("ana" not in members(net, "everyone"), "she is still a member")

    net.replace_phone("hq", "hq-2", "--broken")
    assert not net.recv("ana").texts
