"""A machine reboots, and its first `postern send` is for someone whose phone was replaced since its last contact. The
network is up, and the bundle ends as `in_doubt`. Release 0.6.0 delivered it.

Cause: the command queued before it connected, so no clock could prove that the bundle was newer than the revocation.
Control: the machine does not reboot.
"""

import time

import pytest

from harness.machines import Machines


@pytest.mark.bug("phone-933")
def test_the_first_send_after_a_reboot_reaches_a_new_phone(deploy, control):
    net = deploy(partitions=8)
    machine = Machines(net, "ana")
    machine.boot("first")
    net.pair("ana", "ben")
    net.send("ana", "ben", "hello")
    net.recv("ben")
    net.replace_phone("ben", "ben2")
    time.sleep(5)

    if not control:
        machine.boot("second")
    sent = net.send("ana", "ben", "the road is cut", must=False)
    assert net.recv("ben2").texts == ["the road is cut"], sent
