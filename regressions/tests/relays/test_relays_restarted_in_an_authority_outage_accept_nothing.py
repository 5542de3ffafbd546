"""While the authority is out, relays in two zones restart, one after the other. No bundle is then accepted until the
authority is back, though all three relays run, with whole disks. The sender is told that "no custodian in a second
zone answers". Nothing is lost.

Cause: a relay that has had no checkpoint since its start has no time, and refuses every bundle
(crates/relay/src/accept/admit.rs).
"""

import time

import pytest

from harness.deployment import RELAYS


@pytest.mark.open_bug("custody-214")
def test_relays_accept_after_a_restart_while_the_authority_is_out(deploy, control):
    """Control: no relay restarts."""
    net = deploy(partitions=8)
    net.pair("ana", "hq")
    net.send("ana", "hq", "first report")
    net.nodes.kill(*net.nodes.authorities)
    time.sleep(11)
    for relay in [] if control else RELAYS[:2]:
        net.nodes.restart(relay)
        time.sleep(3)
    told = net.send("ana", "hq", "second report", "--timeout", "30s", must=False)
    assert told.code == 0, told
