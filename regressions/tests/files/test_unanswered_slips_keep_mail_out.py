"""An order lists many photos, and ten short ones follow it. Ana's phone has read the first, and then gets no further:
each call leaves the same slips, and ends before any answer.

Promise: docs/device-library.md, files "hold up no other bundle".

Cause: `SlipClerk::leave` (crates/device-core/src/inbox/files/slips.rs) put an earlier link's slips ahead of the
request for mail, which `Link::plan` took for met once the relay says `no_second_zone`.
Control: the order lists two photos.
"""

import os

import pytest

from harness.command import need
from harness.files import make_file
from harness.library import HOUR, accepted, bundles, load, seconds, sender_and_phones
from harness.links import Paths


def send_orders(net, photos, size):
    """Gives a way to ask whether the sender has the receipt for the first."""
    hq = sender_and_phones(net, ["ana"])
    net.recv("ana")
    files = [str(make_file(net, f"photo-of-the-bridge-{n}.jpg", 200)) for n in range(photos)]
    first = hq.send(["ana"], b"see the photos", HOUR, attach=files)
    hq.wait_files_accepted(first.id, seconds(60))
    for _ in range(10):
        accepted(hq, hq.send(["ana"], os.urandom(size), HOUR))

    def is_signed_for():
        hq.sync(seconds(1))
        return hq.deliveries(first.id)[0].state.name == "DELIVERED"

    return is_signed_for


def call(net, timeout, budget=None, paths=None):
    """Gives how many bundles the phone has by now, since it confirms none."""
    ana = load(net, "ana", paths)
    ana.put_files_off(True)
    ana.sync(seconds(timeout), budget)
    count = len(bundles(ana))
    ana.close()
    return count


@pytest.mark.bug("file-681")
def test_a_budget_brings_mail_while_two_zones_are_down(net, control):
    is_signed_for = send_orders(net, 2 if control else 30, 3_000)
    net.nodes.kill(*net.nodes.relays[1:])
    need(any(call(net, 20, 1_000) for _ in range(5)), "the first order did not come")

    assert any(call(net, 20, 8_000) > 4 for _ in range(10))
    assert any(call(net, 3, 8_000) == 11 for _ in range(10))
    assert not is_signed_for()
    net.nodes.start(*net.nodes.relays[1:])
    net.settle()
    assert any(call(net, 3, 8_000) and is_signed_for() for _ in range(10))


@pytest.mark.heavy
@pytest.mark.bug("file-682")
def test_short_calls_on_a_slow_link_get_past_the_slips(net, control):
    is_signed_for = send_orders(net, 2 if control else 100, 100)
    need(any(call(net, 20, 1_000) for _ in range(5)), "the first order did not come")
    paths = Paths(net, delay=0.3, bytes_per_second=4_000)

    assert any(call(net, 3, paths=paths) == 11 for _ in range(15))
    assert any(call(net, 3, paths=paths) and is_signed_for() for _ in range(40))
