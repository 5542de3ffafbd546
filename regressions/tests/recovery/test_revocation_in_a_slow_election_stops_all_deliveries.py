"""A `revoke --yes` that times out during a slow election stops everyone's deliveries, with no end.

The leader's zone fails while another node's syncs take 2 s. Nothing is restored, and the other two zones have kept
running. The command exits with 3. The network would be back after some 27 s, but now stays closed until an operator
acts.

Cause: `is_held_up` (crates/authority/src/leader/admin/session/closed.rs) takes any hearing of over 3 s for a wait
for relays, also one that has heard them and only waits for the nodes' own disks.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS, ZONES
from harness.machines import Machines
from harness.outages import ORDERS, ask

LOST = ("cy", "dan", "eve")


@pytest.mark.bug("restore-206")
def test_revocation_in_a_slow_election_stops_all_deliveries(deploy, control):
    """Control: nobody revokes anything."""
    net = deploy(partitions=8, start=False)
    machines = {zone: Machines(net, f"authority-{zone}") for zone in ZONES}
    net.found()
    net.first_relays(RELAYS)
    net.pair("ana", "ben")
    net.add(*LOST)
    net.send("ana", "ben", ORDERS)
    dead = net.leader().removeprefix("authority-")
    machines[next(zone for zone in ZONES if zone != dead)].delay_syncs(2)
    time.sleep(3)
    need(net.leader() == f"authority-{dead}", "the leader has changed")
    net.nodes.kill(f"authority-{dead}", f"{dead}-0")
    need(wait_for(net.status, 60, 0.1), "no leader")
    # Whichever of them ends between the hearing's third second and its end.
    for phone in [] if control else LOST:
        ask(net, "revoke", "--device", phone, timeout="2s")
    assert wait_for(lambda: net.recv("ben", "10s").texts == [ORDERS], 70), net.advice()
