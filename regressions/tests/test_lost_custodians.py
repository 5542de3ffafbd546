"""A custodian that is lost to the other two without being silent: revoked, or with a disk that hangs."""

import time

import pytest

from harness.command import MIB
from harness.deployment import ZONES
from harness.machines import Machines

bug = pytest.mark.bug
RELAYS = [f"{zone}-0" for zone in ZONES]


@bug("custody-120")
def test_new_mail_does_not_wait_for_a_relay_that_was_revoked_during_a_power_cut(net, control):
    net.pair("hq", "ana")
    net.send("hq", "ana", "first")
    net.nodes.kill(*RELAYS)
    Machines(net, *RELAYS).boot("later")
    if not control:
        net.op("relay", "revoke", "west-0", "--yes", "--timeout", "3s", must=False)
    net.nodes.start("north-0", "south-0")
    time.sleep(15)
    net.send("hq", "ana", "second", "--timeout", "60s")
    assert net.recv("ana", "30s").texts == ["first", "second"]


@bug("custody-121")
@pytest.mark.heavy
def test_survivors_may_restart_beside_a_disk_that_hangs(net, control):
    machine = Machines(net, "north-0")
    net.nodes.restart("north-0")
    net.settle()
    net.pair("hq", "ana", zone="north")
    net.pair("cy", "di", zone="north")
    net.send("hq", "ana", "first")
    # Other traffic, so that the first bundle has to be read from the disk.
    for _ in range(3):
        net.send_bytes("cy", "di", 12 * MIB)
    time.sleep(3)
    if control:
        net.nodes.kill("north-0")
    else:
        machine.delay_syncs(3600)
        machine.hang_reads()
    net.recv("ana", "30s")
    time.sleep(70)
    for relay in ["south-0", "west-0"]:
        net.nodes.restart(relay)
        time.sleep(15)
        net.send("hq", "ana", relay, "--timeout", "60s")
        got = net.recv("ana", "30s")
        assert (got.code, got.texts) == (0, [relay])


@bug("truth-125")
def test_a_cancellation_ends_beside_a_revoked_relay_with_no_successor(net, control):
    net.pair("hq", "ana")
    sent = net.send("hq", "ana", "first").last["id"]
    net.nodes.kill("west-0")
    time.sleep(12)
    net.op("relay", "write-off" if control else "revoke", "west-0", "--yes")
    assert net.dev("hq", "cancel", sent, "--timeout", "60s", must=False).code == 0
    assert not net.recv("ana").bundles


@pytest.mark.bug("truth-127")
def test_and_at_once_if_that_relay_is_the_senders_nearest_and_runs_on(net, control):
    net.pair("hq", "ana", zone="north" if control else "west")
    sent = net.send("hq", "ana", "first").last["id"]
    net.op("relay", "revoke", "west-0", "--yes", "--timeout", "1s", must=False)
    assert net.dev("hq", "cancel", sent, "--timeout", "35s", must=False).code == 0


@pytest.mark.open_bug("custody-1680")
@pytest.mark.heavy
def test_a_process_that_restarts_on_its_own_disk_beside_a_death_delays_nobody(net, control):
    net.pair("hq", "ana")
    net.send("hq", "ana", "first")
    net.nodes.kill("north-0")
    if control:
        time.sleep(15)
    net.nodes.crash_and_restart("south-0")
    got = net.recv("ana", "40s")
    assert (got.code, got.texts) == (0, ["first"])
