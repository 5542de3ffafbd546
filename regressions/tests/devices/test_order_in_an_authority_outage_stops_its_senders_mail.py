"""While the authority is out, an order to a mission is not accepted, and from then on neither is anything else of its
sender, urgent or not.

All of it stays on the phone, so a phone that had its one contact during the outage has handed nothing in. By name
alone (the control), mail is accepted, and is delivered when the authority returns.

Promise: README: "While the authority is out, relays take bundles"; docs/promises.md, P4: "Relays go on accepting".

Cause: crates/device-core/src/links/link.rs fixes an order's members only under a fresh lease, which no relay has in
an outage. Until then no later bundle gets a position (crates/device-core/src/outbox/queue/orders.rs). The allowance
for an outage covers only bundles that have one.
"""

import time

import pytest

from harness.command import need


@pytest.mark.bug("phone-210")
def test_relays_go_on_accepting_behind_an_order(net, control):
    net.team("ana", "hq")
    net.nodes.kill(*net.nodes.authorities)
    time.sleep(12)
    need(net.send("ana", "hq", "first").last["state"] == "accepted", "relays accept nothing")

    net.dev(
        "ana",
        "send",
        *(("--to", "hq") if control else ("--mission", "ridge")),
        "--timeout",
        "15s",
        "--",
        "second",
        must=False,
    )
    later = net.send("ana", "hq", "third", "--urgent", "--timeout", "15s", must=False)
    assert later.last["state"] == "accepted", later
