"""A standby repeats a large order from its ticket, and cancels it. Relays keep the primary's copy whole, and charge the
sender for it until it expires or its notice is collected.

Promise (docs/dispatch.md): "Relays free the payload within seconds, and keep its header for the notice."

Cause: the fence has the repeat's position, and relays looked only there (crates/relay/src/custody/mail/cancelled.rs).
If the repeat has not left, the fence has no position, and they search the edge.

Control: the primary cancels.
"""

import os
import time

import pytest

from harness.command import need, wait_for
from harness.library import accepted, events, load, seconds, send_recorded

SIZE = 900_000


@pytest.mark.parametrize(
    "has_left",
    [
        pytest.param(False, marks=pytest.mark.bug("custody-692")),
        pytest.param(True, marks=pytest.mark.bug("custody-851")),
    ],
)
def test_a_standbys_cancellation_frees_the_payload(net, control, has_left):
    net.team("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    hq, orders, until = load(net, "hq"), [os.urandom(SIZE) for _ in range(3)], int(time.time() + 3_600) * 1_000
    hq.sync(seconds(20))
    sent = [accepted(hq, send_recorded(net, hq, str(n), ["ana"], order, until)) for n, order in enumerate(orders)]
    hq.close()

    def held():
        return {net.relay(name)["bundle_bytes"] // SIZE for name in net.nodes.relays}

    need(wait_for(lambda: held() == {3}, 30), "not every relay has the orders")
    server = "hq" if control else "standby"
    device = load(net, server)
    if has_left:
        accepted(device, send_recorded(net, device, "1", ["ana"], orders[1], until))
    else:
        net.nodes.freeze(*net.nodes.relays)
        send_recorded(net, device, "1", ["ana"], orders[1], until)
        net.dev(server, "cancel", sent[1].id, "--timeout", "1s", must=False)
    device.close()
    net.nodes.thaw(*net.nodes.relays)
    need(net.dev(server, "cancel", sent[1].id).last["state"] in ("cancelled", "maybe"), "it is not blocked")

    assert wait_for(lambda: held() == {2}, 30), f"relays hold {held()} payloads"
    ana = load(net, "ana")
    ana.sync(seconds(30))
    assert [it.payload for it in events(ana) if it.is_bundle()] == [orders[0], orders[2]]
