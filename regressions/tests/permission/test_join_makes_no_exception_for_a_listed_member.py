"""`mission join` does nothing for one whom a roster has put into a filled mission. So the next roster that leaves the
mission out takes its lead away, and no order goes.

Promise: docs/missions.md: "`mission join` and `mission leave` make exceptions, which no roster ends by leaving the
mission out".

Cause: a joining that changes no part is dropped (crates/authority/src/leader/admin/missions/members.rs).
"""

import pytest

from harness.missions import ANY_NUMBER, filled, order_gets_to

OTHERS = ("device,mission,zone", "hq,ridge,north")


@pytest.mark.bug("permit-234")
def test_a_joining_by_name_outlasts_the_roster(net, control):
    net.enrol(*OTHERS, "ana,ridge,north")
    net.op("mission", "set", "everyone", "--members", "all", "--talk", "announce")
    if not control:
        net.sync("device,mission,lead", "hq,ridge,", "hq,everyone,yes", "ana,ridge,", options=ANY_NUMBER)
    filled(net, "everyone", "all")

    net.sync(*OTHERS, "ana,ridge,north", options=ANY_NUMBER)
    assert order_gets_to(net, "hq", "everyone", "ana")
