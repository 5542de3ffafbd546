"""The gateway's `/readyz` says `ready` while every relay refuses its bundles, even one of a byte.

Promise: `/readyz` says whether mail flows. Its description is "Whether bundles can go and come", and 200 is "They
can."

Cause: `check_link` looks only at `Status::delay`, which is the inbox's (crates/gateway/src/routes/device.rs).
Control: the relays have room, so that `ready` is true.
"""

import time

import pytest

from harness.command import need
from harness.servers import Gateway

RELAYS = ["north-0", "south-0", "west-0"]


@pytest.mark.bug("http-8")
def test_ready_means_that_bundles_can_go(deploy, control):
    net = deploy(partitions=8, disks=dict.fromkeys(RELAYS, 200))
    net.team("desk", "ana", "ben")
    gateway = Gateway(net, "desk")
    if not control:
        for relay in RELAYS:
            net.fill_disk(relay)
        for size in (100_000, 1_000):
            filler = {"to": ["ben"], "payload_base64": "AAAA" * size}
            need(any(gateway.raw("/v1/bundles?wait=3", filler)[0] == 202 for _ in range(999)), "relays still have room")
        time.sleep(5)
    _, sent = gateway.call("/v1/bundles?wait=15", {"to": ["ana"], "message": {"text": "x"}})
    assert sent["state"] == "accepted" or gateway.raw("/readyz")[0] != 200
