"""A phone on 0.4.0 has queued a bundle for someone whose phone was replaced, and is then updated.

Release 0.4.0 kept no era. So in a network that has had a power cut, nothing proves that the bundle is newer than the
revocation (phone-361). It must not go, and its sender must hear an end. Without a power cut it must go.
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
    assert net.recv("new-ben").texts == (["hello"] if control else []), told
    assert control or [it["state"] for it in told.of("outcome")] == ["unknown"], told
