"""One message draws a new push every few seconds, for as long as the push service takes over 4 s to answer.

Promise (docs/phones.md): relays call once, and again only after 5 minutes and for more mail.

Cause: a relay gives a call up after 4 s (crates/relay/src/wake/mod.rs), but the bridge goes on with it for 30 s
(crates/push/src/lib.rs), and remembers nothing. So each push goes through, and each counts as failed. All three
custodians then repeat it every 15 s. `Topic` merges only pushes that the service still holds (RFC 8030, 5.4), and
the app alerts for each one that arrives (`renotify`, app/src/worker/offline.ts).
"""

import time

import pytest

from harness.command import need
from harness.push import PushService, network_with_bridges, subscribe


@pytest.mark.bug("wake-2")
def test_one_message_draws_few_pushes(deploy, control):
    services = []

    def start(net):
        services.append(PushService(net, delay=0.2 if control else 4.5))
        return [services[0].origin]

    net = network_with_bridges(deploy, start)
    net.pair("hq", "ana")
    subscribe(net, "ana", f"{services[0].origin}/ana")
    net.send("hq", "ana", "go")
    time.sleep(75)
    pushes = services[0].pushes
    need(pushes, "no push came")
    # One from each custodian would be understandable.
    assert len(pushes) <= 3, f"pushes that the service accepted, at {[round(at - pushes[0][0]) for at, _ in pushes]} s"
