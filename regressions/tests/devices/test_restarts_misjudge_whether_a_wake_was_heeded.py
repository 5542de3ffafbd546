"""A relay that starts cannot always tell whether a phone has collected since the last call.

Promise (docs/phones.md): for more mail relays call again after 5 minutes, or after 5 s if the phone has collected.

Causes (crates/relay/src/wake/mod.rs): `receipt_kept` takes an old receipt that a merge brings for a visit, and
`caught_up` saves nothing of a visit that brings no receipt. Control: no relay restarts.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.library import bundles, load, seconds
from harness.push import PushService, network_with_bridges, subscribe


def wake_ana(deploy, has_failover):
    """Gives the network, her open phone, and the pushes."""
    services = []

    def start(net):
        services.append(PushService(net))
        return [services[0].origin]

    net = network_with_bridges(deploy, start)
    [service] = services
    net.team("hq", "ana")
    subscribe(net, "ana", f"{service.origin}/ana")
    ana = load(net, "ana")
    ana.set_failover(has_failover)
    net.send("hq", "ana", "Advance")
    need(wait_for(lambda: service.pushes, 30, 0.05), "no push came")
    return net, ana, service.pushes


def collect(ana):
    ana.sync(seconds(20))
    ana.confirm(bundles(ana)[-1].number)
    ana.close()


@pytest.mark.heavy
@pytest.mark.open_bug("wake-860")
def test_a_relay_that_returns_does_not_repeat_the_last_call(deploy, control):
    net, ana, pushes = wake_ana(deploy, False)
    away = [] if control else net.nodes.relays[-1:]
    net.nodes.kill(*away)
    collect(ana)
    calls = len(pushes)
    net.send("hq", "ana", "Halt")
    need(wait_for(lambda: len(pushes) > calls, 45), "no second push came")
    time.sleep(2)
    calls = len(pushes)
    net.nodes.start(*away)
    assert not wait_for(lambda: len(pushes) > calls, 25)


@pytest.mark.heavy
@pytest.mark.open_bug("wake-862")
def test_a_phone_with_failover_is_woken_again(deploy, control):
    net, ana, pushes = wake_ana(deploy, True)
    time.sleep(1)
    collect(ana)
    calls = len(pushes)
    net.send("hq", "ana", "Halt")
    if not control:
        net.nodes.crash_and_restart(*net.nodes.relays)
        net.settle()
    assert wait_for(lambda: len(pushes) > calls, 30)
