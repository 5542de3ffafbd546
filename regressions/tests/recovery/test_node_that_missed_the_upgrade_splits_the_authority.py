"""One authority node is down at step 3 of the upgrade, and later boots with 0.5.0. It takes the others' snapshot, and
`status` has no problem, only the note to finish the upgrade. If it comes to lead, an ordinary change of members gives
it one revocation and the others another, under the same number. Upgrading it does not mend that: `status` says
`revocation_lost` and asks for the root key, and the failure of one more node stops all deliveries.

Promises: docs/promises.md: "A later format is refused and left alone". docs/authority.md: the nodes "serve while any
two are up".

Cause: both releases write format 5 (crates/authority/src/format.rs), though 0.5.0 reads `LEAVING_KIND_BY_FILL` as an
exception. It stops at a new log entry, but a snapshot takes it past those. Nodes on 0.6.0 vote for it, and work its
`Rearrange` out from their own reading.
"""

import time

import pytest

from harness.command import CURRENT, need, released, wait_for
from harness.deployment import RELAYS
from harness.missions import fleet
from harness.outages import exited


def hand_lead_to(net, late):
    """The others restart in turn, so that it has the longest log."""
    for _ in range(5):
        net.settle()
        if (leader := net.leader()) == late:
            return
        other = next(name for name in net.nodes.authorities if name not in (leader, late))
        net.nodes.kill(other)
        time.sleep(2)
        net.nodes.kill(leader)
        net.nodes.start(other)
        need(wait_for(net.status, 60), "no node leads")
        net.nodes.start(leader)
    need(False, "the late node does not come to lead")


@pytest.mark.bug("restore-320")
@pytest.mark.heavy
def test_two_nodes_serve_once_the_last_is_upgraded(deploy, control):
    """Control: the late node boots with the new release."""
    old = released("0.6.0")
    net = deploy(old, partitions=8)
    net.team("ana", "ben")
    net.add("hq", mission="base")
    fleet(net, "hq")
    for relay in RELAYS:
        net.nodes.stop(relay)
        net.nodes.start(relay, program=CURRENT)
        time.sleep(1)
        net.settle()
    *others, late = net.nodes.authorities
    net.nodes.stop(*others, late)
    net.nodes.program = CURRENT
    net.nodes.start(*others)
    net.op("mission", "leave", "ridge", "ana", "--yes", "--timeout", "60s")
    # Step 4's backup makes a snapshot, and the log behind it is dropped.
    time.sleep(20)
    net.backup()
    time.sleep(3)

    net.nodes.start(late, program=CURRENT if control else old)
    if not control and wait_for(lambda: exited(net), 30):
        need("has version 7" in net.nodes.log(late).read_text(), "it has not refused a later format")
        net.nodes.start(late, program=CURRENT)
    hand_lead_to(net, late)
    net.op("mission", "join", "ridge", "ana", "--timeout", "60s")
    net.send("hq", "ben", "orders")
    net.nodes.stop(late)
    need(wait_for(net.status, 60), "no other node leads")
    net.nodes.start(late)
    is_well, problems = net.becomes_well(30), net.problems()

    net.nodes.kill(next(name for name in others if name != net.leader()))
    time.sleep(11)
    assert (is_well, net.recv("ben", "30s").texts) == (True, ["orders"]), problems
