"""No fault. A sender has cancelled 2,000 bundles, and their recipient has taken the notices. From then on each of its
empty reconnects moves 260 to 520 KB between the zones, in place of 2 KB, until a day after those bundles would have
expired.

Promise: none in so many words. It is waste that grows with every cancellation, on links that may be thin.

Cause: `begin_answer` (crates/relay/src/repair/serve.rs) sends all of a mailbox's or partition's notes with each
answer, unpaced. A summary does not say which the asker has.
"""

import time

import postern
import pytest

from harness.command import need
from harness.library import HOUR, accepted, load, seconds
from harness.links import route
from harness.network import side_by_side


@pytest.mark.bug("custody-226")
def test_old_cancellations_cross_zones_at_every_reconnect(net, control):
    relays = net.nodes.relays
    paths = [path for relay in relays for path in route(net, relay, [it for it in relays if it != relay])]
    net.pair("hq", "ana")
    hq = load(net, "hq")
    hq.follow()
    sent = hq.send_all([postern.Outgoing(to=["ana"], payload=b"x", valid_for=HOUR) for _ in range(2000)])
    accepted(hq, sent[-1])
    side_by_side(lambda it: hq.cancel(it.id, seconds(20)), [] if control else sent, 64)
    need(net.recv("ana").code == 0, "ana did not catch up")
    hq.close()
    time.sleep(1)

    before = sum(path.bytes for path in paths)
    net.recv("ana")
    assert (moved := sum(path.bytes for path in paths) - before) < 50_000, f"an empty reconnect moved {moved} bytes"
