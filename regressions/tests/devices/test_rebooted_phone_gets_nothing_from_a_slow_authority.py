"""While the authority's disks are slow, a phone that has booted with a wrong clock waits long for mail that others
get.

Promise: the simulator's "no phone stays delayed for 15 s while two whole custodians with leases reach it".

Cause: the phone doubts the relay's time, and challenges it. The proof needs a new checkpoint, which here takes over
`PROOF_TIME` (1.5 s, crates/device-core/src/links/link.rs). So the phone moves to a rival that it doubts as much
(crates/device-core/src/links/mod.rs), drops the open challenge, and begins again. It is a race, which the phone
wins at last by luck. Simulator seed 7310004346.
"""

import time

import pytest

from harness.command import need
from harness.deployment import ZONES
from harness.machines import Machines


@pytest.mark.bug("phone-204")
def test_a_rebooted_phone_gets_its_mail_while_the_authoritys_disks_are_slow(deploy, control):
    net = deploy(start=False)
    authority, phone = Machines(net, *net.nodes.authorities), Machines(net, "ana")
    phone.boot("first")
    net.found()
    net.first_relays([f"{zone}-0" for zone in ZONES])
    net.team("hq", "ana", "ben")
    net.recv("ana")
    net.recv("ben")
    net.order("hq", "ridge", "move at dawn")

    authority.delay_syncs(2)
    time.sleep(8)
    if not control:
        phone.boot("second")
        phone.shift_clocks(3600)
    got = net.recv("ana", "15s")
    need(net.recv("ben", "5s").texts == ["move at dawn"], "the relays serve no other phone either")
    assert got.texts == ["move at dawn"], got
