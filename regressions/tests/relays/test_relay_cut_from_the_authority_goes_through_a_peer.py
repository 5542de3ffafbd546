"""A relay's own paths to the authority fail, while its peers reach both. It has all the mail, and had no lease with
which to hand any over.

Promise: none in so many words. A phone that reached only this relay waited until the path was mended.
"""

import time

import pytest

from harness.command import wait_for
from harness.links import Proxy, route


@pytest.mark.bug("custody-1060")
@pytest.mark.parametrize("fault", [Proxy.stall, Proxy.cut], ids=["silent", "refused"])
def test_relay_cut_from_the_authority_goes_through_a_peer(net, control, fault):
    relays = ["north-0", "south-0"]
    net.pair("hq", "ana")
    paths = [path for relay in relays for path in route(net, relay, net.nodes.authorities)]
    for path in [] if control else paths:
        fault(path)

    def are_releasing():
        return all(net.nodes[relay].probe("/readyz/releasing") == 200 for relay in relays)

    assert not wait_for(lambda: not are_releasing(), 12), "a relay has gone stale"
    assert ("relay_detoured" in net.problems()) != control

    # Its first lease and its feed come through a peer too: a new grant needs two zones.
    net.nodes.crash_and_restart(relays[0])
    assert wait_for(are_releasing, 20), "a relay that restarts gets no lease"
    net.pair("hq2", "ben")
    net.send("hq2", "ben", "hold the bridge")
    assert net.recv("ben").texts == ["hold the bridge"]

    for path in paths:
        path.mend()
    time.sleep(1)
    assert wait_for(net.is_well, 30), "a relay stays on its detour"
