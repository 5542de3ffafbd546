"""What journal/marks-with-owners.md leaves: marks that are lost, never set, kept in vain, or taken for fresh."""

import time

import pytest

from harness.command import need, sleep_until, wait_for
from harness.machines import Machines
from harness.outages import KEPT, ORDERS, PENDING, ask, power_cut, relays_return, with_orders_for_ben

REVOKE = ("revoke", "--device", "ben")


@pytest.mark.bug("restore-235")
def test_wiping_all_nodes_forgets_a_held_up_revocation(deploy, control):
    """Only the nodes hold a mark, though two relays run throughout. Control: one node keeps its data."""
    net = with_orders_for_ben(deploy)
    backup = net.backup()
    power_cut(net)
    need(ask(net, *REVOKE).code == PENDING, "it is not held up")
    net.nodes.stop(*net.nodes.authorities)
    net.nodes.wipe(*net.nodes.authorities[: 2 if control else 3])
    net.restore(backup)
    relays_return(net)
    assert net.recv("ben", "8s").texts == []


@pytest.mark.bug("restore-236")
def test_leaver_of_a_held_up_roster_collects(deploy, control):
    """A sync sets no mark, nor does the preview that the console's dialog needs. Control: the advice is followed."""
    net, stayers = deploy(partitions=8), ["ana,ridge", *(f"d{n},harbour" for n in range(60))]
    net.sync("device,mission", "ben,ridge", *stayers)
    net.join({name: net.invites()[name] for name in ("ana", "ben")})
    for mission in ("ridge", "harbour"):
        net.op("mission", "set", mission, "--talk", "all")
    net.order("ana", "ridge", ORDERS)
    power_cut(net)
    told = net.sync("device,mission", *stayers, options=("--timeout", "5s"), must=False)
    need(told.code == PENDING, told)
    if control:
        ask(net, "suspend", "--device", "ben")
    relays_return(net)
    assert net.recv("ben", "8s").texts == []


def restored_to_amid_a_hold(deploy, clocks_ahead):
    net = with_orders_for_ben(deploy)
    machines = Machines(net, *net.nodes.authorities)
    power_cut(net)
    machines.shift_clocks(clocks_ahead)
    net.nodes.restart(*net.nodes.authorities)
    need(wait_for(lambda: KEPT in ask(net, *REVOKE).errors, 40), "it is not held up")
    machines.shift_clocks(0)
    power_cut(net)
    relays_return(net)
    amid = net.backup()
    need(ask(net, *REVOKE, timeout="60s").code == 0, "the repeat is not committed")
    net.settle()
    net.replace_phone("ben", "new-ben")
    net.restore(amid)
    return net


@pytest.mark.bug("restore-237")
def test_revived_request_passes_for_fresh_if_clocks_were_ahead(deploy, control):
    """`status` then says to repeat it, which revokes the name's new phone. Control: the nodes' clocks are right."""
    net = restored_to_amid_a_hold(deploy, 0 if control else 1800)
    assert wait_for(net.is_well, 60, 1), net.advice()
    assert "repeat that now" not in net.advice()


@pytest.mark.bug("restore-942")
def test_nor_is_its_repeat_advised_while_the_relays_are_being_heard(deploy):
    net = restored_to_amid_a_hold(deploy, 0)
    need(wait_for(lambda: net.is_well() or "repeat that now" in net.advice(), 60, 1), "the restore goes on")
    assert "repeat that now" not in net.advice()


@pytest.mark.bug("restore-238")
@pytest.mark.parametrize("names", [["nobody"], [f"d{n}" for n in range(65)]], ids=["unknown", "many"])
def test_key_for_one_mission_stops_all_deliveries_by_other_names(deploy, control, names):
    """An open authority would refuse her list. Control: it names one phone of another mission."""
    net = with_orders_for_ben(deploy)
    net.crowd(65, 0)
    net.add("hal", mission="harbour")
    rita = net.add_operator("rita", "revoker", "--mission", "harbour")
    power_cut(net)
    ask(net, "revoke", "--file", net.sheet("lost.txt", *(["d0"] if control else names)), key=rita)
    relays_return(net)
    assert net.recv("ben", "10s").texts == [ORDERS], net.advice()


@pytest.mark.bug("restore-238")
def test_key_that_expired_in_the_outage_stops_all_deliveries(deploy, control):
    """A mark is judged by the last checkpoint, not by when it was asked. Control: the key expires before that."""
    net = with_orders_for_ben(deploy)
    kim, end = net.add_operator("kim", "revoker", "--for", "10s"), time.time() + 10
    if not control:
        net.nodes.kill(*net.nodes)
    sleep_until(end + 8)
    power_cut(net)
    ask(net, "revoke", "--device", "ana", key=kim)
    relays_return(net)
    assert net.recv("ben", "10s").texts == [ORDERS], net.advice()


@pytest.mark.bug("restore-240")
def test_repeated_replacement_is_told_that_nothing_is_closed(deploy, control):
    """It is logged, but its invite waits for relays, and those for the other mark. Control: there is no other."""
    net, replace = with_orders_for_ben(deploy), ("device", "replace", "ben")
    power_cut(net)
    for words in [replace] if control else [replace, ("device", "replace", "ana")]:
        need(ask(net, *words).code == PENDING, "it is not held up")
    relays_return(net)
    told = ask(net, *replace, timeout="30s")
    need(ask(net, "device", "replace", "ana", timeout="60s").code == 0, "deliveries do not open")
    need(net.recv("ben", "8s").texts == [], "the phone collects")
    need(told.code == 0 or ask(net, *replace, timeout="30s").last.get("repeat"), "it is done twice")
    assert "NOTHING is closed" not in told.errors
