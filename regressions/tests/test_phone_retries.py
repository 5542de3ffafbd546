"""Retries on a closed edge leave a byte budget to the rest of the outbox."""

import os
import time

import pytest

from harness.library import HOUR, load, seconds


@pytest.mark.bug("phone-132")
@pytest.mark.parametrize("budget", [300, 4_000])
def test_a_retry_leaves_time_for_the_checkpoint_that_decides_another_bundle(net, control, budget):
    net.add("ana", "bob", "hq")
    net.grant("ana", "bob")
    net.grant("ana", "hq")
    time.sleep(1)
    ana = load(net, "ana")
    ana.sync(seconds(20))
    net.op("suspend", "--yes", "--edge", "ana:bob")
    net.op("revoke", "--yes", "--edge", "ana:hq")
    if not control:
        ana.send(["bob"], os.urandom(9_000), HOUR)
    ana.sync(seconds(20))
    time.sleep(1)
    report = ana.send(["hq"], b"help", HOUR)
    assert any(ana.sync(seconds(20), budget).is_done() for _ in range(20))
    assert ana.deliveries(report.id)[0].state.name == "WITHHELD"
