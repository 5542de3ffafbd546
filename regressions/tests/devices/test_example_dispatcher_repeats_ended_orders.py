"""The manual's dispatch service, examples/node/dispatch.mjs, sends each order again at each start unless it was
`delivered`.

1. Once the gateway has forgotten the key, after 30 days, an order whose end, such as `unknown`, is in the service's
own journal goes out as a new bundle. Ana gets a month-old order as today's. 2. With `--tickets`, one order that
expired at any time in the past ends the service at every start after a takeover, since the standby answers 409. It
then records no report, and sends nothing that is behind that order. A fix of truth-200 that still answers with a
4xx leaves this.

Promise (and the example's first line): it "can be killed at any moment", repeats nothing, and a takeover loses
nothing.

Cause: `dispatch` passes over only `outcome ID delivered`, and no other end. Nothing catches a refusal. Control: Ana
collects the order in time.
"""

import json
import time

import pytest

from harness.command import ROOT, need, wait_for
from harness.machines import Machines
from harness.servers import TOKEN, Gateway, desk_with_standby

EXAMPLE = ROOT / "examples/node/dispatch.mjs"


class Service:
    def __init__(self, net, *options):
        self.net, self.options, self.folder = net, options, net.root / "service"
        self.machines = Machines(net, *net.nodes, "operator", "desk", "standby", "ana")
        self.folder.mkdir()
        (self.folder / "journal.jsonl").touch()

    def add(self, text):
        with (self.folder / "orders.jsonl").open("a") as orders:
            print(json.dumps({"key": text, "to": "ana", "text": text}), file=orders)

    def run(self, device, until, seconds=20):
        """Starts a gateway and the service, and kills both once the journal has that. Gives whether it has."""
        gateway = Gateway(self.net, device)
        time.sleep(1)
        self.net.nodes.environments["service"] = {"GATEWAY": f"http://{gateway.address}", "TOKEN": TOKEN}
        process = self.net.spawn("service", "node", EXAMPLE, self.folder, *self.options)
        has_come = wait_for(lambda: until in (self.folder / "journal.jsonl").read_text(), seconds)
        process.kill()
        gateway.kill()
        return has_come

    def go_to_day(self, day):
        self.net.nodes.stop(*self.net.nodes)
        self.machines.boot(f"day {day}")
        self.machines.shift_clocks(day * 86_400)
        self.net.nodes.start(*self.net.nodes)
        time.sleep(6)
        self.net.op("authority", "confirm-time")
        self.net.settle()

    def end_an_order(self, is_collected):
        self.add("Cross the river")
        need(self.run("desk", "sent Cross"), "the order was not sent")
        if is_collected:
            self.net.recv("ana")
        self.go_to_day(2)
        need(not self.net.recv("ana").texts, "the order has not expired")
        need(self.run("desk", '"outcome'), "the order has no outcome")
        print((self.folder / "journal.jsonl").read_text())


@pytest.mark.bug("http-6")
def test_an_order_that_has_ended_is_not_sent_anew(net, control):
    net.add("desk", "ana")
    net.grant("desk", "ana", "60d")
    service = Service(net)
    service.end_an_order(control)
    service.go_to_day(34)
    service.add("Stay put")
    need(service.run("desk", "sent Stay"), "the new order was not sent")
    assert net.recv("ana").texts == ["Stay put"]


@pytest.mark.bug("http-6")
def test_the_service_runs_after_a_takeover(net, control):
    desk_with_standby(net, "ana")
    service = Service(net, "--tickets")
    service.end_an_order(control)
    service.add("Stay put")
    assert any(service.run("standby", "sent Stay", 8) for _ in range(2)), "the service ends at each start"


@pytest.mark.bug("http-400")
def test_an_order_goes_once_a_forgotten_option_is_given(net, control):
    """Without `--tickets` such a gateway refuses every order. Control: the first start has the option too."""
    desk_with_standby(net, "ana")
    service = Service(net, *["--tickets"] * control)
    service.add("Cross the river")
    service.run("desk", "sent Cross" if control else "Cross", 8)
    service.options = ["--tickets"]
    service.add("Stay put")
    need(service.run("desk", "sent Stay"), "the new order was not sent")
    assert net.recv("ana").texts == ["Cross the river", "Stay put"]
