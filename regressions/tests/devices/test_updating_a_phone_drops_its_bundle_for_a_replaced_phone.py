"""Step 6 of the upgrade drops a queued bundle that either release alone would have delivered.

The network has had a power cut at some time, and ana's phone, still on 0.4.0, has connected since. While she is
offline, ben gets a new phone. Well after that she writes to him. Her phone is then updated, and connects. The
bundle is never sent, and she hears *unknown*. It arrives if she stays on 0.4.0, or if she was updated before she
wrote.

Cause: the conversion puts every bundle in era 0 (crates/device-core/src/released/outbox.rs). In a network that has
ever had a gap or a lag, that is no grant's era, so its time is not compared
(crates/device-core/src/outbox/placing.rs).
"""

import time

import pytest

from harness.command import need, released
from harness.deployment import RELAYS
from harness.machines import Machines
from harness.outages import PENDING


def boot_anew(net):
    Machines(net, *net.nodes).boot("after the power cut")


def bundle_for_a_replaced_phone(net, past):
    """The nodes go on to 0.6.0, which has eras and still serves the phone."""
    old = net.nodes.program
    net.pair("ana", "ben")
    net.upgrade(RELAYS, released("0.6.0"))
    net.settle()
    if past == "power-cut":
        net.nodes.kill(*net.nodes)
        boot_anew(net)
        net.nodes.start(*net.nodes)
        net.settle()
    time.sleep(5)
    net.dev("ana", "recv", program=old)

    net.replace_phone("ben", "new-ben", "--broken")
    time.sleep(10)
    # As good as no signal.
    net.nodes.freeze(*RELAYS)
    sent = net.dev("ana", "send", "--to", "ben", "--timeout", "1s", "--", "hello", must=False, program=old)
    net.nodes.thaw(*RELAYS)
    need(sent.code == PENDING, "it is not queued")
    net.settle()


@pytest.mark.bug("phone-201")
def test_updating_a_phone_drops_its_bundle_for_a_replaced_phone(left_by, control):
    """Control: there was no power cut."""
    net, _ = left_by("0.4.0", bundle_for_a_replaced_phone, "calm" if control else "power-cut")
    if not control:
        boot_anew(net)
    net.upgrade_stopped()

    told = net.dev("ana", "recv", "--follow", "--timeout", "8s", must=False)
    assert net.recv("new-ben").texts == ["hello"], told
