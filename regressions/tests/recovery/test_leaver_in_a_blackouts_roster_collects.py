"""A `device sync --yes` with a leaver exits with 3 after a blackout, and leaves no mark. The leaver collects once the
last relay is back.

The operator is told only that the leader "is silent, or still waits for relays". `status` lists nothing, and later
says `All is well.` docs/authority.md names only three commands that keep deliveries closed, so this is a gap rather
than a broken word of that page. It is the nightly job's form of
`restore/test_held_up_replacement_or_leaving_closes_nothing`, and needs more than that one's fix, since it previews
first.

Promise: an edge's end commits like a revocation.

Cause: crates/admin/src/message.rs counts only `Restrict` and `RevokeOperator` as cutting off. Every request of a
sync waits for the hearing (crates/authority/src/leader/admin/session/closed.rs).
"""

import pytest

from harness.command import need
from harness.outages import ORDERS, PENDING, power_cut, relays_return


@pytest.mark.bug("restore-200")
def test_a_roster_that_is_held_up_keeps_its_leaver_from_collecting(deploy, control):
    """Control: there is no blackout. A warning passes too, if it names `revoke` or `suspend`."""
    net = deploy(partitions=8)
    stayers = ["ana,ridge", *(f"d{n},harbour" for n in range(60))]
    net.sync("device,mission", "ben,ridge", *stayers)
    net.join({name: net.invites()[name] for name in ("ana", "ben")})
    for mission in ("ridge", "harbour"):
        net.op("mission", "set", mission, "--talk", "all")
    net.order("ana", "ridge", ORDERS)
    if not control:
        power_cut(net)

    told = net.sync("device,mission", *stayers, options=("--timeout", "15s"), must=False)
    need(told.code in (0, PENDING), told)

    if not control:
        relays_return(net)
    collected = net.recv("ben", "10s").texts
    is_warned = "revoke" in told.errors or "suspend" in told.errors
    assert not collected or is_warned, f"the leaver collected {collected}, and the operator was told: {told}"
