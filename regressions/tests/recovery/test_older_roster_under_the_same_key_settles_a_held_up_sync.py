"""A nightly job and an admin share a key. In a blackout the job's sync is held up, and then the admin's newer one,
which has a leaver. The job's next try opens deliveries, though the admin was told that they wait for their own repeat.
"""

import pytest

from harness.command import need
from harness.outages import ORDERS, PENDING, power_cut, relays_return


@pytest.mark.heavy
@pytest.mark.bug("restore-425")
def test_older_roster_under_the_same_key_settles_a_held_up_sync(deploy, control):
    """Control: the job does not try again."""
    net, newer = deploy(partitions=8), ["device,mission", "ana,ridge", *(f"d{n},harbour" for n in range(60))]
    older = [*newer, "ben,ridge"]
    net.sync(*older)
    net.join({name: net.invites()[name] for name in ("ana", "ben")})
    for mission in ("ridge", "harbour"):
        net.op("mission", "set", mission, "--talk", "all")
    net.order("ana", "ridge", ORDERS)
    power_cut(net)
    for roster in (older, newer):
        need(net.sync(*roster, options=("--timeout", "4s"), must=False).code == PENDING, "it is not held up")
    relays_return(net)
    if not control:
        net.sync(*older, options=("--timeout", "15s"), must=False)
    assert net.recv("ben", "8s").texts == []
    if not control:
        assert net.sync(*newer, options=("--timeout", "60s"), must=False).code == 0, net.advice()
        assert net.recv("ben", "3s").texts == []
