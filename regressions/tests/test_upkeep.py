"""What operators are told of the authority's nodes, and commands that are repeated or cannot be finished."""

import time

import pytest

from harness.command import need, utc
from harness.deployment import ZONES
from harness.machines import Machines

bug = pytest.mark.bug


@bug("truth-42")
def test_status_shows_a_leader_whose_disk_is_stuck(deploy, control):
    net = deploy(partitions=8, start=False)
    machines = {name: Machines(net, name) for name in net.nodes.authorities}
    net.found()
    net.first_relays([f"{zone}-0" for zone in ZONES])
    net.pair("hq", "ben")
    leader = next(f"authority-{it['zone']}" for it in net.status()["authority"] if it["state"] == "leading")
    first, second = (name for name in machines if name != leader)
    machines[first if control else leader].delay_syncs(300)
    time.sleep(45)
    said = net.status()["diagnosis"]
    # The operator reboots a node, as she may after "All is well."
    net.send("hq", "ben", "orders")
    net.nodes.stop(second)
    time.sleep(15)
    got = net.recv("ben", "20s").texts
    assert got == ["orders"] or said["spare_failures"] == 0, said


@bug("truth-42")
def test_status_shows_two_followers_that_cannot_reach_each_other(deploy, control):
    net = deploy(partitions=8)
    net.pair("hq", "ben")
    leader = next(f"authority-{it['zone']}" for it in net.status()["authority"] if it["state"] == "leading")
    first, second = (name for name in net.nodes.authorities if name != leader)
    for one, other in (first, second), (second, first):
        # As a firewall between the two would.
        target = net.nodes[other].address if control else net.address()
        settings = net.nodes[one].settings
        text = settings.read_text().replace("[routes]", "")
        settings.write_text(f'{text}\n[routes]\n"{net.nodes[other].address}" = "{target}"\n')
        net.nodes.restart(one)
        time.sleep(6)
    time.sleep(15)
    said = net.status()["diagnosis"]
    net.send("hq", "ben", "orders")
    net.nodes.stop(leader)
    time.sleep(15)
    assert net.recv("ben", "20s").texts == ["orders"] or said["spare_failures"] == 0, said


@bug("restore-32")
def test_an_abandoned_replacement_locks_no_operator_out(deploy, control):
    net = deploy(partitions=8)
    net.pair("hq", "ben")
    net.send("hq", "ben", "last night's orders")
    address, folder = net.address(), net.root / "new-west"
    new = ("--dir", folder, "--zone", "west", "--address", address)
    key = net.op("authority", "prepare", "--from", net.nodes["authority-north"].folder, *new).last["key"]
    net._keep_authority("new-west", folder, address)
    machine = Machines(net, "new-west")
    net.nodes.start("new-west")
    time.sleep(3)
    # The new machine has a bad disk, so the operator gives it up, and keeps the old node.
    machine.delay_syncs(20)
    tried = net.op("authority", "replace", "west", "--address", address, "--key", key, "--timeout", "3", must=False)
    need(tried.code == 3, tried)
    net.nodes.kill("new-west")
    del net.nodes["new-west"]
    net.settle()
    if not control:
        net.op("authority", "list", "--save")
    net.nodes.kill("authority-south")
    time.sleep(5)
    revoked = net.op("revoke", "--device", "ben", "--yes", must=False)
    if revoked.code:
        # What its message advises.
        net.op("authority", "list", "--save")
        revoked = net.op("revoke", "--device", "ben", "--yes", must=False)
    assert (revoked.code, net.recv("ben").texts) == (0, [])


@bug("permit-44")
def test_a_repeated_replacement_revokes_nothing_after_a_quick_commit(deploy, control):
    net = deploy(partitions=8)
    net.pair("hq", "ben")
    if control:
        net.nodes.freeze("west-0")
    need(net.op("device", "replace", "ben", "--yes", "--timeout", "1", must=False).code == 3, "it was in time")
    assert net.op("device", "replace", "ben", "--yes").last["number"] == 1
    # She has heard of that commit, so the next is a second loss.
    assert control or net.op("device", "replace", "ben", "--yes").last["number"] == 2


@bug("permit-45")
def test_a_repeated_discard_waits_for_the_first(deploy, control):
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    net.send("ana", "ben", "forged")
    net.op("revoke", "--device", "ana", "--yes")
    net.nodes.freeze("west-0")
    words = ("quarantine", "discard", "--device", "ana", "--yes")
    if not control:
        need(net.op(*words, "--timeout", "4", must=False).code == 3, "it was in time")
    assert net.op(*words, must=False).code == 0


@bug("phone-45")
def test_send_does_not_exit_with_3_when_nothing_is_queued(net, control):
    net.pair("ana", "hq")
    net.send("ana", "hq", "hello")
    net.recv("hq")
    if not control:
        Machines(net, "ana").boot("second")
    net.nodes.stop(*net.nodes.relays)  # out of coverage
    sent = net.send("ana", "hq", "report", "--valid-until", utc(time.time() + 3600), "--timeout", "2s", must=False)
    net.nodes.start(*net.nodes.relays)
    time.sleep(2)
    net.settle()
    net.recv("ana")
    assert sent.code != 3 or net.recv("hq").texts == ["report"], sent
