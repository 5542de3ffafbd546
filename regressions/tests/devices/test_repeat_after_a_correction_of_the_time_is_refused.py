"""After `confirm-time` has corrected a time that was ahead, the very same keyed request gets 409 `key_taken`.

It takes a deadline (`expires_at`, `--valid-until`), and a correction of over 2 s. The API calls that answer
"Nothing is queued", and says that the key is another bundle's. So the caller sends under a new key, and the order
comes twice.

Promise: a repeated idempotency key returns the first bundle, and only other content is refused.

Cause: the repeat's deadline is turned into authority time with the new offset, and compared with the first one's,
which has the old offset (crates/device-core/src/outbox/queue/keys.rs). `Intent` keeps no deadline in UTC. Control:
the time was right, so that `confirm-time` changes nothing.
"""

import time

import pytest

from harness.machines import Machines
from harness.servers import Gateway

RELAYS = ["north-0", "south-0", "west-0"]


@pytest.mark.bug("truth-220")
def test_a_repeat_gives_the_first_bundle_after_a_correction(deploy, control):
    net = deploy(partitions=8, start=False)
    machines = Machines(net, *net.nodes, *RELAYS)
    machines.shift_clocks(0 if control else 60)
    net.found()
    net.first_relays(RELAYS)
    net.team("desk", "ana")
    gateway, key = Gateway(net, "desk"), {"Idempotency-Key": "order-1"}
    order = {"to": ["ana"], "message": {"text": "Hold the bridge"}, "expires_at": int(time.time() + 7200) * 1000}
    first = gateway.must("/v1/bundles", order, key)
    machines.shift_clocks(0)
    time.sleep(7)
    net.op("authority", "confirm-time")
    time.sleep(12)
    net.settle()

    status, repeat = gateway.call("/v1/bundles", order, key)
    assert repeat.get("id") == first["id"], f"{status} {repeat}"
