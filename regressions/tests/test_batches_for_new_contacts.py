"""A server queues a batch before it has heard of its grants. In a control it has."""

import time

import postern
import pytest

from harness.library import HOUR, load, seconds


@pytest.mark.bug("phone-140")
@pytest.mark.heavy
def test_a_batch_for_new_contacts_leaves_in_one_sync(net, control):
    net.add("hq")
    names = [f"p{n}" for n in range(12)]
    net.join(net.import_devices(*(f"{name},ridge" for name in names)))
    net.grant_all(("hq", name) for name in names)
    time.sleep(2)
    hq = load(net, "hq")
    if control:
        hq.sync(seconds(10))
    hq.send_all([postern.Outgoing(to=names, payload=b"x" * 100, valid_for=HOUR, idempotency_key=None)] * 3_000)
    assert hq.sync(seconds(60)).is_done()
