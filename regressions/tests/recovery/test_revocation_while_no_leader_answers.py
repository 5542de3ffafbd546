"""A phone that is revoked while no leader answers collects its mail as soon as the nodes start.

Cause: only a leader took note of a restriction that it could not serve. Now any node or relay keeps the request.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

import pytest

from harness.command import CURRENT, need, released, wait_for
from harness.deployment import RELAYS
from harness.links import Proxy, route_to_authority
from harness.outages import KEPT, ORDERS, PENDING, ask, give_up, power_cut, relays_return, with_orders_for_ben
from harness.servers import Server

bug = pytest.mark.bug
REVOKE = ("revoke", "--device", "ben")
LEASES_END = 11


def with_a_bystander(deploy):
    net = with_orders_for_ben(deploy)
    net.add("cy")
    net.grant("ana", "cy")
    net.send("ana", "cy", ORDERS)
    return net


def key_that_reaches(net, servers):
    """Its paths to all other servers are cut."""
    key = net.add_operator("kim", "revoker")
    net.op("status", key=key)
    for name in net.nodes.keys() - servers:
        path = Proxy(net.nodes[name].address)
        path.cut()
        for file in key.parent.glob(f"{key.name}*"):
            file.write_text(file.read_text().replace(f'"{net.nodes[name].address}"', f'"{path.address}"'))
    return key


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


@bug("restore-995")
@pytest.mark.parametrize("keepers", [RELAYS, RELAYS[2:]], ids=["relays", "the last relay"])
def test_a_phone_that_waits_at_its_relay_gets_nothing_when_the_way_to_the_same_leader_opens(deploy, control, keepers):
    """The nodes run on, out of the reach of relays and operator. Control: the revocation comes before that."""
    net = with_a_bystander(deploy)
    paths = {relay: route_to_authority(net, relay) for relay in RELAYS}
    key = key_that_reaches(net, keepers)
    if control:
        net.op(*REVOKE, "--yes")
    for path in chain(*paths.values()):
        path.cut()
        path.delay = 0.1
    time.sleep(LEASES_END)
    need(KEPT in ask(net, *REVOKE, key=key).errors, "it is not kept")
    with ThreadPoolExecutor() as pool:
        thief = pool.submit(net.recv, "ben", "12s")
        for relay in RELAYS:
            time.sleep(1 if relay == keepers[0] else 0)
            for path in paths[relay]:
                path.mend()
        assert (net.recv("cy", "60s").texts, thief.result().texts) == ([ORDERS], [])
    assert not [it for text in ("device ben", '"ben"') for it in files_with(net, RELAYS, text)]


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


@bug("restore-996")
@pytest.mark.parametrize("outage", ["no node", "too few relays"])
def test_one_bad_cell_keeps_no_leaver_reading_after_an_outage(deploy, control, outage):
    """Control: the file has no bad cell."""
    net, head = deploy(partitions=8), ("device,mission,employee id,status", "hq,ridge,E1,active")
    net.enrol(*head, "ana,ridge,E2,active", "ben,ridge,E3,active")
    net.op("mission", "set", "ridge", "--talk", "all")
    net.order("hq", "ridge", ORDERS)
    if outage == "no node":
        net.nodes.kill(*net.nodes)
        net.nodes.start(*RELAYS[:2])
    else:
        power_cut(net)
    rows = (f"ana,ridge,E2,{'active' if control else 'Seconded'}", "ben,ridge,E3,Terminated")
    told = net.sync(*head, *rows, options=("--timeout", "4s"), must=False)
    need(told.code, "it was served")
    net.nodes.start(*RELAYS[2:], *(net.nodes.authorities if outage == "no node" else ()))

    assert (net.recv("ana", "60s").texts, net.recv("ben", "5s").texts) == ([ORDERS], [])
    assert KEPT in told.errors
    net.sync(*head, "ana,ridge,E2,active", rows[1])
    assert net.becomes_well(20)


@bug("restore-997")
def test_a_leaver_gets_no_order_from_one_who_joins_while_the_leaving_is_held_up(deploy, control):
    """Control: the leaving comes before the outage."""
    net, leave = deploy(partitions=8), ("mission", "leave", "ridge", "ben")
    net.team("ana", "ben")
    if control:
        net.op(*leave, "--yes")
    power_cut(net)
    if not control:
        need(KEPT in ask(net, *leave).errors, "it is not kept")
    net.nodes.start(*RELAYS[2:])
    need(wait_for(lambda: net.is_well() or net.problems() == ["mail_held"], 60, 1), "the authority still waits")
    net.add("dan")
    net.order("dan", "ridge", ORDERS, must=False)
    assert (net.recv("ana").texts, net.recv("ben", "5s").texts) == ([ORDERS], [])


@bug("restore-998")
def test_relays_keep_nothing_for_a_key_that_they_know_to_be_revoked(deploy, control):
    """Control: the key is in force."""
    net = with_orders_for_ben(deploy)
    key = net.add_operator("kim", "revoker")
    net.op("status", key=key)
    if not control:
        net.op("operator", "revoke", "kim", "--yes")
    net.nodes.kill(*net.nodes.authorities)
    assert (KEPT in ask(net, *REVOKE, key=key).errors) == control


@bug("restore-940")
def test_the_admin_apis_next_revocation_frees_no_mail_that_an_earlier_one_holds(deploy):
    net = with_a_bystander(deploy)
    api = Server(net, None, "--timeout", "4s")
    net.nodes.kill(*net.nodes.authorities)
    time.sleep(LEASES_END)
    assert KEPT in str(api.call("/v1/revoke", {"devices": ["ben"]}))
    net.nodes.start(*net.nodes.authorities)
    assert net.recv("cy", "60s").texts == [ORDERS]
    api.must("/v1/revoke?wait_ms=30000", {"devices": ["cy"]})
    assert net.recv("ben", "5s").texts == []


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
