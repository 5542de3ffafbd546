"""The network's time is set forward while a phone is offline. It connects while the authority is out.

Promise: P3: a bundle expires 4 s early at most.

Cause: a stale relay's Welcome counted as bearing the phone's old count out
(crates/device-core/src/directory/welcome.rs). Control: the phone hears of the correction before the outage.
"""

import time

import pytest

from harness.machines import let_hours_pass


@pytest.mark.bug("phone-764")
def test_a_missed_correction_ends_no_mail_in_an_outage(deploy, control):
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    net.recv("ana")
    let_hours_pass(net, 2, "ben")
    if control:
        net.recv("ana")
    net.nodes.kill(*net.nodes.authorities)
    time.sleep(12)
    net.send("ana", "ben", "the road is cut", "--valid-for", "1h", "--timeout", "5s", must=False)

    net.nodes.start(*net.nodes.authorities)
    net.settle()
    net.recv("ana")
    assert net.recv("ben").texts == ["the road is cut"]
