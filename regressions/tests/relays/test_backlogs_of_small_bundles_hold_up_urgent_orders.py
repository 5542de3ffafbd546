"""No fault. Zones are 2 Mbit/s apart, and in each one a stock sender comes online with 7,000 bundles of 4,000 bytes.
Another phone's urgent order takes 30 s to be accepted. With bundles of 4,200 bytes (the control) it takes under a
second.

Promise: an urgent bundle goes ahead of other edges between relays; no sender can stop another's bundles; under
load, live traffic goes first, and the busiest senders slow down most.

Cause: only bodies over `PROMPT_BODY_BYTES_MAX` are paced and take turns (`is_bulk`, `send_copy`,
crates/relay/src/accept/transit.rs). Smaller ones, urgent ones included, go straight into the peer link's one queue,
behind each other sender's whole window.
"""

import os
import time

import postern
import pytest

from harness.library import HOUR, accepted, load, seconds
from harness.links import route


@pytest.mark.bug("custody-223")
def test_backlogs_of_small_bundles_hold_up_urgent_orders(net, control):
    relays = net.nodes.relays
    paths = [path for relay in relays for path in route(net, relay, [it for it in relays if it != relay])]
    net.pair("hq", "ana", zone="north")
    hq, senders = load(net, "hq"), []
    for zone in ("north", "south", "west"):
        net.pair(f"{zone}-logger", f"{zone}-archive", zone=zone)
        senders.append(sender := load(net, f"{zone}-logger"))
        sender.sync(seconds(10))
        for _ in range(7):
            payloads = (os.urandom(4200 if control else 4000) for _ in range(1000))
            sender.send_all([postern.Outgoing(to=[f"{zone}-archive"], payload=it, valid_for=HOUR) for it in payloads])
    hq.follow()
    accepted(hq, hq.send(["ana"], b"hello", HOUR))
    for path in paths:
        path.bytes_per_second = 250_000
    for sender in senders:
        sender.follow()
    time.sleep(5)

    order = hq.send(["ana"], b"halt", HOUR, urgent=True)
    state = hq.wait_accepted(order.id, seconds(10))[0].state
    assert state != postern.State.QUEUED, f"the urgent order is not accepted after 10 s; status: {net.problems()}"
