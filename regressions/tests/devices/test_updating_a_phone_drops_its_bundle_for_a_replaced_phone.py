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

from harness.command import CURRENT, need, released
from harness.deployment import RELAYS
from harness.machines import Machines
from harness.outages import PENDING


@pytest.mark.bug("phone-201")
def test_updating_a_phone_drops_its_bundle_for_a_replaced_phone(deploy, control):
    """Control: the phone stays on 0.4.0."""
    old = released("0.4.0")
    net = deploy(old, partitions=8)
    net.pair("ana", "ben")
    net.upgrade(RELAYS)
    net.settle()
    net.nodes.kill(*net.nodes)
    Machines(net, *net.nodes).boot("after the power cut")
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

    told = net.dev("ana", "recv", "--follow", "--timeout", "8s", must=False, program=old if control else CURRENT)
    assert net.recv("new-ben").texts == ["hello"], told
