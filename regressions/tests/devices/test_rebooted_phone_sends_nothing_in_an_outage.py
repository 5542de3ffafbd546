"""A phone that has rebooted since its last contact gets nothing accepted while the authority is out.

Promise: P4: relays go on accepting.

Cause: the phone believes a relay's time only if its wall clock bears that out, or the relay answers a challenge, which
takes the authority (crates/device-core/src/clock.rs). Control: the phone connects once before the outage.
"""

import time

import pytest

from harness.machines import Machines, let_hours_pass


@pytest.mark.open_bug("phone-760")
def test_a_rebooted_phone_has_mail_accepted_in_an_outage_after_a_blackout(deploy, control):
    net = deploy(partitions=8)
    phone = Machines(net, "ana")
    phone.boot("first")
    net.pair("ana", "ben")
    net.recv("ana")
    let_hours_pass(net, 2, "ben")
    phone.boot("second")
    if control:
        net.recv("ana")
    net.nodes.kill(*net.nodes.authorities)
    time.sleep(12)
    sent = net.send("ana", "ben", "the road is cut", "--timeout", "20s", must=False)
    assert sent.last["state"] == "accepted"

    net.nodes.start(*net.nodes.authorities)
    net.settle()
    assert net.recv("ben").texts == ["the road is cut"]
