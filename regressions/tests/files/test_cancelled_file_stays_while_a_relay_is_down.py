"""While one custodian is down, a cancellation stays pending, and the other two keep the bundle's file."""

import pytest

from harness.command import MIB, need, wait_for
from harness.files import attach, make_file


@pytest.mark.bug("file-41")
def test_the_relays_that_are_up_let_a_cancelled_file_go(net, control):
    net.pair("hq", "ana", zone="south")
    net.recv("ana")
    bundle = attach(net, "hq", "ana", make_file(net, size=5 * MIB)).records[0]["id"]
    need(wait_for(lambda: net.relay("south-0")["bundles"] == 6, 20), "the relay lacks the file")
    if not control:
        net.nodes.stop("north-0")
    net.dev("hq", "cancel", bundle, "--timeout", "10s", must=False)
    assert wait_for(lambda: net.relay("south-0")["bundles"] == 1, 20)
