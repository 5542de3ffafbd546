"""A phone that is revoked while no leader answers collects its mail as soon as the nodes start.

Cause: only a leader took note of a restriction that it could not serve. Now any node or relay keeps the request.
"""

import time

import pytest

from harness.command import CURRENT, need, released, wait_for
from harness.deployment import RELAYS
from harness.outages import KEPT, ORDERS, PENDING, ask, give_up, power_cut, relays_return, with_orders_for_ben

bug = pytest.mark.bug
REVOKE = ("revoke", "--device", "ben")
LEASES_END = 11


def with_a_bystander(deploy):
    net = with_orders_for_ben(deploy)
    net.add("cy")
    net.grant("ana", "cy")
    net.send("ana", "cy", ORDERS)
    return net


def states(net):
    return {it["name"]: it["state"] for it in net.op("device", "list").records}


def files_with(net, nodes, text):
    files = (file for node in nodes for file in net.nodes[node].folder.rglob("*") if file.is_file())
    return [file for file in files if text.encode() in file.read_bytes()]


@bug("restore-940")
@pytest.mark.parametrize("keepers", [RELAYS, RELAYS[2:], ["authority-west"]], ids=["relays", "one relay", "one node"])
def test_only_the_revoked_phones_mail_is_held(deploy, control, keepers):
    """Control: the revocation comes before the outage."""
    net = with_a_bystander(deploy)
    if control:
        net.op(*REVOKE, "--yes")
    net.nodes.kill(*(name for name in net.nodes if name not in keepers))
    time.sleep(LEASES_END)
    told = ask(net, *REVOKE)
    need(told.code == PENDING, told)
    net.nodes.kill(*keepers)
    net.nodes.start(*net.nodes)

    assert (net.recv("cy", "60s").texts, net.recv("ben", "5s").texts) == ([ORDERS], [])
    if not control:
        assert [name for name in RELAYS if f"relay {name}" in told.errors] == [it for it in keepers if it in RELAYS]
        assert ("the node at" in told.errors) == (keepers == ["authority-west"])
        assert states(net)["ben"].startswith("suspen") and "mail_held" in net.problems()
    net.op(*REVOKE, "--yes")
    net.settle()
    assert (states(net)["ben"], net.recv("ben", "3s").texts) == ("revoked", [])


@bug("restore-940")
def test_relays_keep_no_name_and_a_request_that_is_given_up_frees_the_mail(deploy, control):
    """Control: nothing is asked for."""
    net, words = with_orders_for_ben(deploy), ("--reason", "left in a taxi")
    net.nodes.kill(*net.nodes.authorities)
    time.sleep(LEASES_END)
    if not control:
        assert KEPT in ask(net, *REVOKE, *words).errors
    assert not [it for text in ("device ben", '"ben"', "a taxi") for it in files_with(net, RELAYS, text)]
    net.nodes.start(*net.nodes.authorities)
    relays_return(net, relays_up=3)
    give_up(net)
    net.settle()
    assert net.recv("ben").texts == [ORDERS]


@bug("restore-540")
def test_a_restore_waits_for_the_operator_whose_request_nobody_has_kept(deploy, control):
    """Control: the revocation comes before the outage."""
    net = with_a_bystander(deploy)
    backup = net.backup()
    if control:
        net.op(*REVOKE, "--yes")
    net.nodes.kill(*net.nodes)
    told = ask(net, *REVOKE)
    net.nodes.wipe(*net.nodes.authorities)
    net.load_backup(backup, resumes=False)
    net.nodes.start(*net.nodes)
    need(wait_for(net.status, 60), "no leader")

    assert net.recv("ben", "12s").texts == []
    assert "NO node or relay" in told.errors and "restored" in net.problems()
    ask(net, *REVOKE)
    net.op("authority", "resume-deliveries", "--yes")
    net.settle()
    assert (net.recv("ben", "3s").texts, net.recv("cy").texts) == ([], [ORDERS])


@bug("restore-752")
def test_a_sync_that_changes_nothing_stops_no_mail(deploy, control):
    """Control: there is no sync in the outage."""
    net, roster = deploy(partitions=8), ("device,mission", "ana,ridge", "ben,ridge")
    net.enrol(*roster)
    net.op("mission", "set", "ridge", "--talk", "all")
    net.order("ana", "ridge", ORDERS)
    power_cut(net)
    if not control:
        need(net.sync(*roster, options=("--timeout", "4s"), must=False).code == PENDING, "it is not held up")
    relays_return(net)
    assert net.recv("ben", "10s").texts == [ORDERS]
    assert net.becomes_well(10)


def mark_of_a_revocation(net):
    net.pair("ana", "ben")
    net.add("cy")
    net.grant("ana", "cy")
    for phone in ("ben", "cy"):
        net.send("ana", phone, ORDERS)
    power_cut(net)
    need("stay closed" in ask(net, *REVOKE).errors, "it is not held up")
    time.sleep(2)
    net.nodes.kill(*net.nodes)


@bug("restore-940")
@pytest.mark.parametrize("keeper", ["nodes", "relays"])
def test_a_mark_of_release_0_6_0_closes_everything(deploy, keeper):
    net = deploy(released("0.6.0"), partitions=8)
    mark_of_a_revocation(net)
    net.nodes.program = CURRENT
    if keeper == "relays":
        net.nodes.wipe(*net.nodes.authorities)
    net.nodes.start(*net.nodes)
    need(wait_for(lambda: "repeat that now" in net.advice(), 60, 1), "the wait goes on")

    assert (net.recv("ben", "5s").texts, net.recv("cy", "3s").texts) == ([], [])
    assert "revoke device ben" in net.advice()
    ask(net, *REVOKE)
    net.op("authority", "resume-deliveries", "--yes")
    net.settle()
    assert (net.recv("ben", "3s").texts, net.recv("cy").texts) == ([], [ORDERS])
