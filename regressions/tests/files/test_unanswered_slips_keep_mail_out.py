"""An order lists many photos, and ten short ones follow it. Ana's phone has read the first, and then gets no further:
each call leaves the same slips, and ends before any answer.

Promise: docs/device-library.md, files "hold up no other bundle".

Likely cause: `SlipClerk::leave` (crates/device-core/src/inbox/files/slips.rs) puts an earlier link's slips ahead of the
request for mail. Control: the order lists two photos.
"""

import os

import pytest

from harness.command import need
from harness.files import make_file
from harness.library import HOUR, accepted, bundles, load, seconds, sender_and_phones
from harness.links import Paths


def send_orders(net, photos, size):
    hq = sender_and_phones(net, ["ana"])
    net.recv("ana")
    files = [str(make_file(net, f"photo-of-the-bridge-{n}.jpg", 200)) for n in range(photos)]
    hq.wait_files_accepted(hq.send(["ana"], b"see the photos", HOUR, attach=files).id, seconds(60))
    for _ in range(10):
        accepted(hq, hq.send(["ana"], os.urandom(size), HOUR))


def call(net, timeout, budget=None, paths=None):
    """Gives how many bundles the phone has by now, since it confirms none."""
    ana = load(net, "ana", paths)
    ana.put_files_off(True)
    ana.sync(seconds(timeout), budget)
    count = len(bundles(ana))
    ana.close()
    return count


@pytest.mark.open_bug("file-681")
def test_a_budget_brings_mail_while_two_zones_are_down(net, control):
    send_orders(net, 2 if control else 30, 3_000)
    net.nodes.kill(*net.nodes.relays[1:])
    need(any(call(net, 20, 1_000) for _ in range(5)), "the first order did not come")

    assert any(call(net, 20, 8_000) > 4 for _ in range(10))


@pytest.mark.heavy
@pytest.mark.open_bug("file-682")
def test_short_calls_on_a_slow_link_get_past_the_slips(net, control):
    send_orders(net, 2 if control else 100, 100)
    need(any(call(net, 20, 1_000) for _ in range(5)), "the first order did not come")
    paths = Paths(net, delay=0.3, bytes_per_second=4_000)

    assert any(call(net, 3, paths=paths) == 11 for _ in range(15))
