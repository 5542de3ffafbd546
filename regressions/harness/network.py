"""A deployment with devices on it, which are driven through the command."""

import csv
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path
from typing import IO, Any, TypeVar

from .command import Answer, Record
from .deployment import Deployment

Item = TypeVar("Item")
Result = TypeVar("Result")

FINAL_STATES = ("delivered", "expired", "not_member", "withheld", "cancelled")


def side_by_side(act: Callable[[Item], Result], items: Iterable[Item], threads: int = 6) -> list[Result]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(act, items))


class Network(Deployment):
    def home(self, device: str) -> Path:
        return self.root / "homes" / device

    def dev(self, device: str, *words: object, must: bool = True, program: Path | None = None) -> Answer:
        return self.call(device, ["--home", self.home(device), "--json", *words], must, program)

    def spawn_dev(self, device: str, *words: object, out: int | IO[Any] = subprocess.PIPE) -> subprocess.Popen[bytes]:
        return self.spawn(device, self.nodes.program, "--home", self.home(device), "--json", *words, out=out)

    def spawn_app(self, device: str, source: str, *words: object) -> subprocess.Popen[bytes]:
        """A Python application, whose first argument is the device's folder."""
        preamble = "import os, signal, sys, time, postern\nfrom datetime import timedelta\n"
        return self.spawn(device, sys.executable, "-u", "-c", preamble + source, self.home(device), *words)

    def app(self, device: str, source: str, *words: object) -> str:
        """Runs an application to its end, and gives what it printed."""
        return self.spawn_app(device, source, *words).communicate(timeout=120)[0].decode().strip()

    def invite(self, name: str, mission: str = "ridge", zone: str | None = None, key: Path | None = None) -> str:
        near = ["--zone", zone] if zone else []
        return str(self.op("device", "add", name, "--mission", mission, *near, key=key).last["invite"])

    def add(self, *names: str, mission: str = "ridge", zone: str | None = None, key: Path | None = None) -> None:
        for name in names:
            self.dev(name, "join", self.invite(name, mission, zone, key))

    def pair(self, sender: str, recipient: str, zone: str | None = None) -> None:
        self.add(sender, recipient, zone=zone)
        self.grant(sender, recipient)

    def team(self, *names: str, zone: str | None = None) -> None:
        """Members of `ridge`, who may all write to each other, and know it."""
        self.add(*names, zone=zone)
        self.op("mission", "set", "ridge", "--talk", "all")
        for name in names:
            while sum(contact["joined"] for contact in self.dev(name, "contacts").records) < len(names) - 1:
                time.sleep(0.1)

    def replace_phone(self, name: str, home: str, *options: str) -> None:
        self.dev(home, "join", self.op("device", "replace", name, "--yes", *options).last["invite"])

    def grant(self, sender: str, recipient: str, length: str = "1d") -> None:
        self.op("grant", "add", sender, recipient, "--for", length)

    def grant_all(self, edges: Iterable[tuple[str, str]], length: str = "10d") -> None:
        rows = (f"{sender},{recipient},{length}" for sender, recipient in edges)
        self.op("grant", "import", self.sheet("edges.csv", "from,to,valid_for", *rows), "--timeout", "300s")

    def sheet(self, name: str, *lines: str) -> Path:
        (self.root / name).write_text("\n".join(lines) + "\n")
        return self.root / name

    def sync(self, *lines: str, options: Iterable[str] = (), **manner: Any) -> Answer:
        """`manner` is as for `op`."""
        return self.op("device", "sync", self.sheet("roster.csv", *lines), "--yes", *options, **manner)

    def invites(self, sheet: str = "roster") -> dict[str, str]:
        with (self.root / f"{sheet}.invites.csv").open(encoding="utf-8-sig") as file:
            return {row["device"]: row["invite"] for row in csv.DictReader(file)}

    def import_devices(self, *rows: str, head: str = "device,mission") -> dict[str, str]:
        """Gives their invites by name."""
        sheet = f"devices-{time.monotonic_ns()}"
        self.op("device", "import", self.sheet(f"{sheet}.csv", head, *rows), "--timeout", "300s")
        return self.invites(sheet)

    def join(self, invites: dict[str, str]) -> None:
        side_by_side(lambda name: self.dev(name, "join", invites[name]), invites)

    def enrol(self, *lines: str) -> None:
        """Syncs a roster, and joins its new devices."""
        self.sync(*lines)
        self.join(self.invites())

    def crowd(self, devices: int, edges_each: int) -> list[tuple[str, str]]:
        """Adds the rest of an organization, in missions of 20, and gives edges among them to grant."""
        self.import_devices(*(f"d{n},crowd{n // 20}" for n in range(devices)))
        steps = range(1, edges_each + 1)
        return [(f"d{n}", f"d{n // 20 * 20 + (n + step) % 20}") for n in range(devices) for step in steps]

    def send(self, sender: str, to: str, text: str, *options: str, must: bool = True) -> Answer:
        return self.dev(sender, "send", *options, "--to", to, "--", text, must=must)

    def send_bytes(self, sender: str, to: str, size: int, *options: str, must: bool = True) -> Answer:
        (self.root / "payload").write_bytes(os.urandom(size))
        return self.dev(sender, "send", *options, "--to", to, "--file", self.root / "payload", must=must)

    def order(self, sender: str, mission: str, text: str, *options: str, must: bool = True) -> Answer:
        return self.dev(sender, "send", *options, "--mission", mission, "--", text, must=must)

    @cached_property
    def tickets(self) -> dict[str, str]:
        """A dispatch application's records, which its standby can read."""
        return {}

    def send_recorded(
        self, sender: str, key: str, text: str, *terms: str, timeout: str = "30s", must: bool = True
    ) -> Answer:
        """Sends from the ticket that is recorded under that key. If there is none, it prepares one on these terms."""
        if key not in self.tickets:
            self.tickets[key] = self.dev(sender, "prepare", *terms, "--", text).last["ticket"]
        return self.dev(sender, "send", "--ticket", self.tickets[key], "--timeout", timeout, "--", text, must=must)

    def recv(self, device: str, timeout: str = "20s") -> Answer:
        return self.dev(device, "recv", "--timeout", timeout, must=False)

    def outcomes(self, device: str, bundle: str, wait: float = 8, until: Iterable[str] = FINAL_STATES) -> list[str]:
        """The states that the sender is told of that bundle."""
        states: list[str] = []
        deadline = time.monotonic() + wait
        while time.monotonic() < deadline and not set(states) & set(until):
            heard = self.dev(device, "recv", "--follow", "--timeout", "2s", must=False)
            states += [outcome["state"] for outcome in heard.of("outcome") if outcome["id"] == bundle]
        return states

    def copy(self, device: str, to: str) -> None:
        shutil.rmtree(self.home(to), ignore_errors=True)
        shutil.copytree(self.home(device), self.home(to))

    def revoke_and_report(self, device: str) -> Record:
        """What the revocation's report says of the device."""
        number = self.op("revoke", "--device", device, "--yes", "--timeout", "60s").last["number"]
        time.sleep(3)
        return dict(self.op("revocation", "report", number).last["devices"][0])
