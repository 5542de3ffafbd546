"""Commands that must ask something before they cut off. Each keeps deliveries closed, and its repeat opens them."""

import re

import pytest

from harness.command import CURRENT, need, released
from harness.outages import KEPT, ORDERS, PENDING, ask, is_held_up, power_cut, relays_return, with_orders_for_ben
from harness.servers import Caller


@pytest.mark.bug("restore-200")
@pytest.mark.bug("restore-201")
@pytest.mark.parametrize("command", ["replace", "leave", "list", "since"])
def test_repeat_of_a_held_up_command_opens_deliveries(deploy, control, command):
    """Control: the backup has the key."""
    net = deploy(partitions=8)
    net.team("ana", "ben")
    net.order("ana", "ridge", ORDERS)
    early, kim = net.backup("early"), net.add_operator("kim", "admin")
    words = {
        "replace": ("device", "replace", "ben"),
        "leave": ("mission", "leave", "ridge", "ben"),
        "list": ("suspend", "--file", net.sheet("lost.txt", "Lost phones:", "- ben")),
        "since": ("suspend", "--issued-by", "admin", "--since", "1h"),
    }[command]
    power_cut(net, net.backup("late") if control else early, relays_up=1)
    told = ask(net, *words, key=kim)
    assert (told.code, KEPT in told.errors) == (PENDING, True), told
    relays_return(net, relays_up=1)
    assert is_held_up(net)
    if date := re.search(r" since (\S+Z)", net.advice()):
        words = (*words[:-1], date[1])
    assert ask(net, *words, key=kim, timeout="60s").code == 0
    net.settle()
    assert net.recv("ben").texts == []


@pytest.mark.bug("restore-200")
def test_replacement_that_is_confirmed_in_the_console_keeps_deliveries_closed(deploy, control):
    """Control: it is a revocation."""
    net = with_orders_for_ben(deploy)
    console = net.spawn("operator", net.nodes.program, "--json", "--admin", net.admin, "console")
    link = re.search(r"http://([\d.:]+)/#login=(\w+)", console.stdout.readline().decode())
    need(link, "the console gave no link")
    login = Caller(net, link[1]).call("/console/login", {"token": link[2]})[1]["token"]
    path, body = ("/v1/revoke", {"devices": ["ben"]}) if control else ("/v1/devices/ben/replace", {})
    power_cut(net)
    status, told = Caller(net, link[1], login).call(path, body)
    assert (status, told.get("cause")) == (503, "held_up"), told
    relays_return(net)
    assert net.recv("ben", "8s").texts == []
    Caller(net, link[1], login).call(path, body)
    net.settle()
    assert net.recv("ben").texts == []


@pytest.mark.bug("restore-200")
def test_such_commands_work_with_the_authority_of_the_last_release(deploy):
    net = with_orders_for_ben(deploy, released("0.6.0"))
    net.nodes.program = CURRENT
    assert ask(net, "device", "replace", "ben", timeout="60s").code == 0
    assert ask(net, "revoke", "--file", net.sheet("lost.txt", "Lost phones:", "- ana"), timeout="60s").code == 0
