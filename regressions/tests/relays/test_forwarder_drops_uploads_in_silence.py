"""Five phones send 15 MiB each through a relay that forwards. It drops their chunks with no word, and they upload
their bundles up to 3.6 times.

No link of theirs breaks. In the end all is accepted, so the cost is the phones' data and time. It shows in two
ways:

- `across_zones`: the recipient's relay is down for maintenance, and the links between zones carry 20 Mbit/s. -
`in_the_zone`: there is no fault at all. The phones together are just faster than the link to the relay next door.

Promise: load refuses nothing; a transfer resumes mid-bundle.

Cause: a chunk has no answer, so a forwarder with no room drops it (crates/relay/src/accept/transit.rs across zones;
in the zone, `upload` in crates/relay/src/accept/forward.rs passes over the `Busy` of `way_to`). It does not slow
the phone down either. The custodian then ignores each later chunk (crates/relay/src/accept/keep.rs), and the phone
learns of it only with its envelope, when it has uploaded all the rest.
"""

import os

import pytest

from harness.command import MIB
from harness.library import HOUR, accepted
from harness.zones import links_between_zones, mib_by_relay, phones_next_door, take_down, thin

SIZE = 15 * MIB


@pytest.mark.heavy
@pytest.mark.bug("custody-213")
@pytest.mark.parametrize("way", ["across_zones", "in_the_zone"])
def test_a_forwarded_bundle_is_uploaded_once(deploy, control, way):
    """Control: they send one after another."""
    net = deploy(partitions=4, per_zone=2)
    links = links_between_zones(net) if way == "across_zones" else {}
    holder, phones = phones_next_door(net, 5)
    if way == "across_zones":
        take_down(net, holder)
        thin(links, 2_500_000)

    sent = [(phone, phone.send(["hq"], os.urandom(SIZE), HOUR)) for phone, _ in phones]
    for phone, bundle in sent:
        phone.follow()
        if control:
            accepted(phone, bundle)
    for phone, bundle in sent:
        accepted(phone, bundle)
    uploaded = [mib_by_relay(net, paths) for _, paths in phones]
    print("uploaded", uploaded)
    assert max(paths.bytes for _, paths in phones) < 1.5 * SIZE, f"MiB uploaded for one bundle of 15 each: {uploaded}"
