"""The manual's `mission set NAME --members zone:ZONE --talk announce` is refused for the second zone.

`check_may_make` (crates/authority/src/leader/admin/missions/mod.rs) takes `everyone-south` for a slip of
`everyone-north`, though `--members` names another zone. So `postern-fleet` cannot play alerts to both zones either.
"""

import pytest


@pytest.mark.bug("permit-218")
def test_each_zone_can_have_a_mission_that_fills_itself(net, control):
    net.add("hq")
    first = "highlands" if control else "everyone-north"
    net.op("mission", "set", first, "--members", "zone:north", "--talk", "announce")
    second = net.op("mission", "set", "everyone-south", "--members", "zone:south", "--talk", "announce", must=False)
    assert second.code == 0, second.errors


@pytest.mark.bug("permit-622")
def test_a_slip_is_refused_in_a_name_that_has_both_zones(net, control):
    """Control: the name is spelled right."""
    net.add("hq")
    net.op("mission", "set", "north-to-south", "--members", "zone:north", "--talk", "announce")
    name = "north-to-south" if control else "nroth-to-south"
    told = net.op("mission", "set", name, "--members", "zone:south", "--talk", "announce", "--yes", must=False)
    assert (told.code == 0) == control, told
