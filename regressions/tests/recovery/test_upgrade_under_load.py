"""A busy network on the last release is upgraded by the steps of docs/upgrading.md, and every process is killed.

That release's fleet plays `chaos` throughout. Beside it a gateway with a standby gives a mission its orders, and phones
answer with reports and files. A phone is stolen in each step.
"""

import contextlib
import http.client
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.command import CURRENT, need, released, wait_for
from harness.files import make_file, recv_files
from harness.servers import Caller, Gateway

KILLS_AFTER_S = (0.002, 0.01, 0.03, 0.1, 0.3, 1)
# Ana is never updated. Cy sleeps through it all, and wakes on the new release.
REPORTERS = ("ana", "ben")
THIEVES = ("before", "amid-relays", "amid-outage", "old-command", "after")


class Dispatcher:
    """An application on the gateway, as docs/http.md and docs/dispatch.md of the last release describe it."""

    def __init__(self, net):
        self.net, self.gateway = net, Gateway(net, "hq")
        self.api = Caller(net, self.gateway.address)
        self.orders, self.events, self.files = {}, {}, {}
        self.sending, self.reading = threading.Lock(), threading.Lock()

    def call(self, path, body=None):
        while True:
            with contextlib.suppress(OSError, http.client.HTTPException):
                status, answer = self.api.raw(path, body)
                if status < 500 and status != 429 and b"members_unknown" not in answer:
                    assert status < 300, (path, status, answer)
                    return answer
            time.sleep(0.2)

    def give_order(self):
        with self.sending:
            message = {"text": f"order {len(self.orders)}"}
            made = json.loads(self.call("/v1/tickets", {"mission": "ridge", "message": message}))
            self.orders[made["id"]] = {"ticket": made["ticket"], "message": message}
            self.call("/v1/bundles", self.orders[made["id"]])

    def read(self):
        with self.reading:
            events = json.loads(self.call("/v1/events?wait=1"))["events"]
            for event in events:
                if event["event"] == "file" and event["event_id"] not in self.events:
                    assert event["name"] not in self.files, event
                    self.files[event["name"]] = self.call(event["path"])
                self.events.setdefault(event["event_id"], event)
            if events:
                self.call("/v1/confirm", {"number": events[-1]["number"]})

    def restart(self, program, home=None):
        self.gateway.kill()
        self.gateway.device = home or self.gateway.device
        with installed(self.net, program):
            self.gateway.start()

    def take_over(self, program):
        with self.sending, self.reading:
            self.restart(program, "standby")
            for order in self.orders.values():
                self.call("/v1/bundles", order)

    def texts(self, sender):
        return [it["message"]["text"] for it in self.of("bundle") if it["from"] == sender]

    def of(self, kind):
        return [it for it in list(self.events.values()) if it["event"] == kind]


class Phone:
    def __init__(self, net, name, program):
        self.net, self.name, self.program = net, name, program
        self.reports, self.files, self.heard, self.notices = [], {}, [], []

    def report(self):
        text, attach = f"{self.name} {len(self.reports)}", ()
        if len(self.reports) % 3 == 0:
            file = make_file(self.net, text, 200_000)
            self.files[text], attach = file.read_bytes(), ("--attach", file)
        sent = self.run("send", "--to", "hq", "--ask-ack", *attach, "--timeout", "5s", "--", text)
        assert sent.code in (0, 3), sent
        self.reports.append(text)
        self.collect()

    def collect(self):
        heard = self.run("recv", "--timeout", "5s")
        assert heard.code in (0, 3), heard
        self.heard += heard.texts
        self.notices += [it for it in heard.of("skipped") if it["from"] == "hq" and it["reason"] != "branched"]

    def run(self, *words):
        return self.net.dev(self.name, *words, must=False, program=self.program)


class Operator:
    """Notes each kill in the fleet's history, whose checker allows for it."""

    def __init__(self, net, faults):
        self.net, self.faults, self.stolen = net, faults, set()

    def note(self, action, names):
        for name in names:
            target = name.replace("-", ":") if name.startswith("authority") else "relay:" + name.replace("-", ":")
            fault = {"ev": "fault", "at": time.time_ns() // 1000, "action": action, "target": target}
            with self.faults.open("a") as file:
                print(json.dumps(fault), file=file)

    def stop(self, *names):
        self.net.nodes.stop(*names)
        self.note("kill", names)

    def start_roughly(self, *names):
        for pause in (*KILLS_AFTER_S, None):
            self.note("start", names)
            self.net.nodes.start(*names, program=CURRENT)
            if pause:
                time.sleep(pause)
                self.net.nodes.kill(*names)
                self.note("kill", names)

    def await_all_is_well(self):
        assert wait_for(lambda: "All is well." in self.net.advice(), 180, 1), self.net.advice()

    def revoke(self, thief):
        self.net.op("revoke", "--device", thief, "--reason", "stolen", "--yes", "--timeout", "90s")
        self.stolen.add(thief)
        self.let_thieves_try()

    def let_thieves_try(self):
        """Each on a copy of the phone that has not heard of its revocation."""
        for thief, program in itertools.product(self.stolen, (released("0.6.0"), CURRENT)):
            self.net.copy(thief, "loot")
            assert not self.net.dev("loot", "recv", "--timeout", "3s", must=False, program=program).bundles, thief


@contextlib.contextmanager
def installed(net, program):
    before, net.nodes.program = net.nodes.program, program
    yield
    net.nodes.program = before


@contextlib.contextmanager
def again_and_again(*acts):
    is_over = threading.Event()

    def repeat(act):
        while not is_over.wait(0.3):
            act()

    pool = ThreadPoolExecutor(len(acts))
    repeats = [pool.submit(repeat, act) for act in acts]
    try:
        yield
    finally:
        is_over.set()
    for it in repeats:
        it.result(120)


def leave_out_what_it_cannot_judge(file):
    """An order to everyone would also go to this scene's phones, which are not in the fleet's history.

    The driver of 0.6.0 dates a file from before it has sealed it. On a slow host, it would take one that is queued
    after an edge's revocation for older, and its delivery under the edge's next grant for a leak.
    """
    events = [json.loads(line) for line in file.read_text().splitlines()]
    regranted = [edge for it in events if it["op"] == "grant" for edge in it["edges"]]

    def is_misdated(event):
        return event.get("lane") == "bulk" and any([event["from"], to] in regranted for to in event["to"])

    file.write_text("".join(json.dumps(it) + "\n" for it in events if it["op"] != "alert" and not is_misdated(it)))


def start_fleet(net, program):
    work, out = net.root / "work", net.root / "out"
    net.call("fleet", ["generate", "chaos", work, "--scale", "0.05", "--length", "3m"], True, program)
    leave_out_what_it_cannot_judge(work / "events.jsonl")
    with (net.root / "fleet.log").open("w") as log:
        fleet = net.spawn("fleet", program, "run", work, "--out", out, "--admin", net.admin, "--threads", 2, out=log)
    need(wait_for(lambda: any(b'"accepted"' in it.read_bytes() for it in out.glob("history/*")), 120, 1), "no load")
    return fleet, out / "history"


@pytest.mark.heavy
@pytest.mark.parametrize("takeover", ["on-the-old-release", "on-the-new-release"])
def test_nothing_is_lost_and_no_thief_collects(deploy, takeover):
    old = released("0.6.0")
    net = deploy(old, partitions=64, per_zone=2)
    net.team("hq", "cy", "leaver", *REPORTERS, *THIEVES)
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    net.send("ben", "cy", "the map", "--attach", make_file(net, "map.bin", 3_000_000))
    fleet, history = start_fleet(net, old.with_name("postern-fleet"))
    operator, desk = Operator(net, history / "upgrade.jsonl"), Dispatcher(net)
    ana, ben = phones = [Phone(net, name, old) for name in REPORTERS]
    desk.give_order()

    with again_and_again(desk.read):
        with again_and_again(desk.give_order, ana.report, ben.report):
            operator.await_all_is_well()
            operator.revoke("before")
            for index, relay in enumerate(net.nodes.relays):
                operator.stop(relay)
                operator.start_roughly(relay)
                operator.await_all_is_well()
                if index == 1:
                    desk.restart(old)
                    net.op("mission", "leave", "ridge", "leaver", "--yes")
                if index == 2:
                    operator.revoke("amid-relays")
                if index == 3 and takeover == "on-the-old-release":
                    desk.take_over(old)

            first, *others = net.nodes.authorities
            operator.stop(first, *others)
            operator.start_roughly(first)
            with installed(net, CURRENT):
                held_up = net.op("revoke", "--device", "amid-outage", "--yes", "--timeout", "10s", must=False)
                need(held_up.code == 3, held_up)
                operator.start_roughly(*others)
                assert wait_for(lambda: "mail_held" in net.problems(), 60), net.advice()
                operator.stolen.add("amid-outage")
                operator.let_thieves_try()
                operator.revoke("amid-outage")
            operator.revoke("old-command")

            net.nodes.program = CURRENT
            operator.await_all_is_well()
            net.backup()
            desk.restart(CURRENT)
            ben.program = CURRENT
            operator.revoke("after")
            if takeover == "on-the-new-release":
                desk.take_over(CURRENT)
            need(fleet.poll() is None, "the fleet has ended before the upgrade")
            fleet.wait(600)

        orders = [it["message"]["text"] for it in desk.orders.values()]
        files = ana.files | ben.files

        def all_has_come():
            for phone in phones:
                phone.collect()
            has_reports = all(len(desk.texts(it.name)) >= len(it.reports) for it in phones)
            return has_reports and len(desk.files) == len(files) and all(it.heard == orders for it in phones)

        wait_for(all_has_come, 60)

    for phone in phones:
        assert (phone.heard, phone.notices) == (orders, [])
        assert desk.texts(phone.name) == phone.reports
    assert desk.files == files
    cy = recv_files(net, "cy", "60s")
    assert [text for text in cy.texts if text != "the map"] == orders
    assert [Path(it["path"]).read_bytes() for it in cy.of("file")] == [(net.root / "map.bin").read_bytes()]
    assert not net.recv("leaver").bundles
    operator.let_thieves_try()
    assert fleet.returncode == 0, (net.root / "fleet.log").read_text()
    net.call("fleet", ["check", history], True, CURRENT.with_name("postern-fleet"))
    print(f"Whole: {len(orders)} orders, {sum(len(it.reports) for it in phones)} reports and {len(files)} files")
