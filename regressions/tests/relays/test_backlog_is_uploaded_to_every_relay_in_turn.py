"""One sender with 45 MB of 15 KB bundles, on a healthy network with 10 Mbit/s between zones, is refused by each relay
in turn, and uploads 3.6 times that.

It leaves the same 32 MiB at all three custodians, and each copies them to both others. So all six links between
zones are full of repeats, and the sender hears of no acceptance for 30 s. All takes 75 s or more, against 42 s for
as many bytes in bundles of 20 KB, which are uploaded once.

Promise: load refuses nothing.

Cause: a link's room for bulk is meant to be "what one device may have unanswered" (crates/relay/src/links/bulk.rs).
But the relay counts whole frames (:237), and the device only bodies (crates/device-core/src/outbox/submit.rs,
`submit`), so one sender alone overfills it. `second_zone` then refuses as `busy`
(crates/relay/src/accept/admit.rs). The sender takes that for a reason to leave
(crates/device-core/src/links/link.rs), gives up all that is unanswered, and submits it again at the next relay,
with the same result.
"""

import os
import time

import postern
import pytest

from harness.command import need, wait_for
from harness.library import HOUR, load, seconds
from harness.links import Paths
from harness.zones import links_between_zones, mib_by_relay, thin

BACKLOG = 45_000_000


@pytest.mark.heavy
@pytest.mark.bug("custody-213")
def test_a_backlog_is_uploaded_once(deploy, control):
    """Control: as many bytes in bundles of 20 KB, whose bodies wait on the relay's disk."""
    size = 20_000 if control else 15_000
    net = deploy(partitions=4)
    links = links_between_zones(net)
    net.pair("ana", "hq", zone="north")
    paths = Paths(net)
    ana = load(net, "ana", paths)
    ana.sync(seconds(10))
    thin(links, 1_250_000)

    reports = [postern.Outgoing(to=["hq"], payload=os.urandom(size), valid_for=HOUR) for _ in range(BACKLOG // size)]
    last = ana.send_all(reports)[-1]
    ana.follow()

    def is_wasteful():
        return paths.bytes > 1.5 * BACKLOG

    need(wait_for(lambda: is_wasteful() or ana.deliveries(last.id)[0].state.name == "ACCEPTED", 90), "not accepted")
    time.sleep(3)
    assert not is_wasteful(), f"MiB uploaded for a backlog of 43: {mib_by_relay(net, paths)}"
