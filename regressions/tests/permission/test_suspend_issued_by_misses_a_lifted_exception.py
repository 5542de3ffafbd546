"""A stolen key's roster ends the exception that kept a phone out of the fleet's mission. If another roster has
followed, `suspend --issued-by` says *committed*, and the phone goes on getting the fleet's orders.

Cause: the second roster ends the membership on record, and the fill keeps the phone. Only a revocation looks for such
exceptions (crates/authority/src/leader/admin/issued_by/undo.rs).
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to, time_of_loss, undo_key

ROSTER = ("device,mission", "hq,ridge", "eve,harbour")


@pytest.mark.bug("permit-230")
def test_a_suspension_closes_an_exception_that_the_key_has_lifted(net, control):
    net.enrol(*ROSTER)
    filled(net, "everyone", "all")
    net.op("mission", "leave", "everyone", "eve", "--yes")
    kim = net.add_operator("kim", "admin")

    lost = time_of_loss()
    net.sync(*ROSTER, "eve,everyone", options=ANY_NUMBER, key=kim, meant=True)
    if not control:
        net.sync(*ROSTER, options=ANY_NUMBER)
    net.invite("spare", key=kim)
    undone = undo_key(net, "kim", lost, "suspend")
    need(undone.last.get("state") == "committed", undone)

    assert not order_gets_to(net, "hq", "everyone", "eve")
