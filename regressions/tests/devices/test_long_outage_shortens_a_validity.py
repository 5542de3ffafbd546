"""A phone reboots, and first connects when the authority has been out for 11 minutes. Its wall clock is right.

Promise: P1 and P3: an accepted bundle reaches whoever comes for it in time, and expires 4 s early at most.

Cause: the phone dated its bundles by two stale relays' early bound, which falls behind by 1% of the outage
(crates/device-core/src/clock.rs). Control: the outage is short.
"""

import time

import pytest

from harness.command import need, sleep_until
from harness.machines import Machines


@pytest.mark.heavy
@pytest.mark.bug("truth-791")
def test_a_long_outage_shortens_no_validity(deploy, control):
    net = deploy(partitions=8)
    phone = Machines(net, "ana")
    phone.boot("first")
    net.pair("ana", "ben")
    net.recv("ana")
    phone.boot("second")
    net.nodes.kill(*net.nodes.authorities)
    time.sleep(12 if control else 660)
    began = time.time()
    net.send("ana", "ben", "cross now", "--valid-for", "60s", "--timeout", "10s", must=False)

    net.nodes.start(*net.nodes.authorities)
    net.settle()
    net.recv("ana")
    need(time.time() < began + 54, "the authority took too long")
    sleep_until(began + 54)
    assert net.recv("ben").texts == ["cross now"]
