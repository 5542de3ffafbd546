"""`device replace` tells a repeat from a new request by the time of the last replacement's commit, and by the leader's
memory (`slow_replacement` in crates/authority/src/leader/admin/devices/replace.rs). An outage spoils both."""

import pytest

from harness.command import need, wait_for
from harness.outages import ORDERS, PENDING, ask, is_held_up, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-300")
def test_repeat_of_a_held_up_replacement_is_taken_for_an_older_one(deploy, control):
    """docs/authority.md: "Once the relays are heard, repeat the request". The control's backup is the newer."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    old_backup = net.backup()
    net.replace_phone("ben", "stolen")
    net.send("ana", "ben", ORDERS)
    power_cut(net, net.backup("newer") if control else old_backup)
    need(ask(net, "device", "replace", "ben").code == PENDING, "it was not held up")
    relays_return(net)

    repeat = ask(net, "device", "replace", "ben", timeout="15s")
    assert not is_held_up(net), repeat
    net.settle()
    assert net.recv("stolen").texts == []


@pytest.mark.bug("truth-300")
def test_report_of_a_repeated_replacement_leaves_the_stolen_phone_out(deploy, control):
    """docs/commands.md: after exit code 3, a command is "safe to repeat". In the control the authority stays up."""
    net = with_orders_for_ben(deploy)
    need(net.recv("ben").texts == [ORDERS], "the thief has read nothing")
    if not control:
        words = ("--admin", net.admin, "device", "replace", "ben", "--yes", "--timeout", "5s")
        first = net.spawn("operator", net.nodes.program, *words)
        committed = wait_for(lambda: net.op("revocation", "list").last.get("state") == "committed", 20, 0.02)
        net.nodes.kill(*net.nodes.authorities)
        need(committed and first.wait(60) == PENDING, "the outage came too late")
        net.nodes.start(*net.nodes.authorities)
        net.settle()

    number = net.op("device", "replace", "ben", "--yes", "--timeout", "60s").last["number"]
    report = net.op("revocation", "report", number).last
    assert any(device["bundles"] for device in report["devices"]), report["devices"]


@pytest.mark.bug("restore-300")
def test_replacement_just_after_a_restore_stops_all_deliveries(deploy, control):
    """Every relay is up, and the name's last invite is unused. The control's backup is the newer."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    old_backup = net.backup()
    lost = net.op("device", "replace", "ben", "--yes").last["invite"]
    net.restore(net.backup("newer") if control else old_backup)

    answer = ask(net, "device", "replace", "ben", timeout="25s")
    assert not is_held_up(net), answer
    net.settle()
    assert net.dev("thief", "join", lost, must=False).code != 0
