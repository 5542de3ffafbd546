"""The manual's dispatch service, examples/node/dispatch.mjs, while its gateway is given a standby.

Promise (the example's first lines, and docs/http.md): it loses and repeats nothing. It now finds out by itself
whether it needs tickets, and ignores the option.
"""

import json

import pytest

from harness.command import ROOT, need, wait_for
from harness.servers import TOKEN, Gateway


def dispatch(net, text, *options):
    """Adds an order, and runs a gateway and the service until that is in the journal or the service has ended."""
    folder = net.root / "service"
    folder.mkdir(exist_ok=True)
    journal = folder / "journal.jsonl"
    journal.touch()
    with (folder / "orders.jsonl").open("a") as orders:
        print(json.dumps({"key": text, "to": "ana", "text": text}), file=orders)
    gateway = Gateway(net, "desk")
    net.nodes.environments["service"] = {"GATEWAY": f"http://{gateway.address}", "TOKEN": TOKEN}
    service = net.spawn("service", "node", ROOT / "examples/node/dispatch.mjs", folder, *options)

    def is_over():
        return service.poll() is not None or any(
            f'"{end} {text}"' in journal.read_text() for end in ("sent", "refused")
        )

    need(wait_for(is_over, 60), journal.read_text())
    service.kill()
    gateway.kill()


def turn_failover_on(net):
    net.dev("desk", "settings", "--failover", "on")


@pytest.mark.bug("http-735")
def test_an_order_goes_once_failover_is_on(net, control):
    """Started with `--tickets` before failover is on, it records every order as refused for good.

    Cause: that refusal is a plain 409 `refused`, which `recordRefusal` takes for the order's own fault. Control:
    failover is on from the start.
    """
    net.team("desk", "ana")
    if control:
        turn_failover_on(net)
    dispatch(net, "Cross the river", "--tickets")
    turn_failover_on(net)
    dispatch(net, "Stay put", "--tickets")
    assert net.recv("ana").texts == ["Cross the river", "Stay put"]


@pytest.mark.bug("http-736")
def test_an_order_that_went_under_a_key_gets_no_ticket(net, control):
    """At its first start with `--tickets`, each order that has yet to end goes again, as a new bundle.

    Cause: `dispatch` repeats every such order, and `send` makes a ticket for one that has none. Control: it has had
    tickets from the start.
    """
    net.team("desk", "ana")
    if control:
        turn_failover_on(net)
    dispatch(net, "Cross the river", *["--tickets"] * control)
    turn_failover_on(net)
    dispatch(net, "Stay put", "--tickets")
    assert net.recv("ana").texts == ["Cross the river", "Stay put"]


@pytest.mark.bug("http-736")
def test_nor_does_one_whose_answer_was_never_recorded(net, control):
    """The service was killed between the gateway's answer and its record. Control: failover stays off."""
    net.team("desk", "ana")
    dispatch(net, "Cross the river")
    (net.root / "service/journal.jsonl").write_text("")
    if not control:
        turn_failover_on(net)
    dispatch(net, "Stay put", *[] if control else ["--tickets"])
    assert net.recv("ana").texts == ["Cross the river", "Stay put"]
