"""One relay is down for maintenance, and the two other zones are equally far. A lone phone uploads one bundle of 15
MiB again and again.

The links between zones are fast and idle, with 30 ms each way. The phone has 10 Mbit/s, and its link never breaks.
Each try uploads all the rest of the bundle, and gains only what came before the forwarder changed its mind.

Promise: with a custodian away, the other two accept; a transfer resumes mid-bundle.

Cause: the forwarder picks a custodian anew for each chunk, by the lowest of the last pings
(crates/relay/src/accept/forward.rs, from `upload`, :219). Between two that are equally far, a microsecond decides.
After a change, the next chunk reaches the new custodian ahead of the old one's copies of those before it, so it is
ignored, and so is every later one (crates/relay/src/accept/keep.rs). The phone learns of that only with its
envelope.
"""

import os
import time

import pytest

from harness.command import MIB, wait_for
from harness.library import HOUR
from harness.zones import links_between_zones, mib_by_relay, phones_next_door, take_down, thin

SIZE = 15 * MIB


@pytest.mark.bug("custody-212")
def test_one_upload_gets_through_while_one_relay_is_down(deploy, control):
    """Control: the west is three times as far from the north as the south is."""
    net = deploy(partitions=4, start=False)
    net.found()
    net.first_relays(["north-0", "north-1", "south-0", "west-0"])
    links = links_between_zones(net, lambda *ends: 0.09 if control and "south-0" not in ends else 0.03)
    holder, [(phone, paths)] = phones_next_door(net, 1)
    take_down(net, holder)
    thin(paths, 1_250_000)

    began = time.monotonic()
    sent = phone.send(["hq"], os.urandom(SIZE), HOUR)
    phone.follow()
    is_accepted = wait_for(lambda: phone.deliveries(sent.id)[0].state.name == "ACCEPTED", 70)
    story = (
        f"accepted: {is_accepted} after {time.monotonic() - began:.0f} s, with {mib_by_relay(net, paths)} MiB for 15"
    )
    print("uploaded", story, {ends: link.bytes // MIB for ends, link in links.items() if link.bytes > MIB})
    assert is_accepted and paths.bytes < 1.5 * SIZE, story
