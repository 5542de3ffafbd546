"""A phone is woken and collects. More mail comes at once, and all three custodians crash before they call for it. After
their restart the phone is not woken.

Promise (docs/phones.md): relays call again after 5 s if the phone has collected meanwhile.

Cause: a relay saves its last call, but not that the phone has heeded it, and so keeps the quiet of 5 minutes
(`review` in crates/relay/src/wake/mod.rs). Control: nothing crashes.
"""

import pytest

from harness.command import need, wait_for
from harness.push import PushService, network_with_bridges, subscribe


@pytest.mark.bug("wake-738")
def test_the_phone_is_woken_again(deploy, control):
    services = []

    def start(net):
        services.append(PushService(net))
        return [services[0].origin]

    net = network_with_bridges(deploy, start)
    [service] = services
    net.team("hq", "ana")
    subscribe(net, "ana", f"{service.origin}/ana")
    net.send("hq", "ana", "Advance")
    need(wait_for(lambda: service.pushes, 30, 0.05), "no push came")
    need(net.recv("ana").texts == ["Advance"], "she has not collected")
    calls = len(service.pushes)
    net.send("hq", "ana", "Halt")
    if not control:
        net.nodes.crash_and_restart(*net.nodes.relays)
        net.settle()
    assert wait_for(lambda: len(service.pushes) > calls, 45), "no wake in 45 s"
