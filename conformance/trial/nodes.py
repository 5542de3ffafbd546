"""Three authority nodes and six relays, and what befalls them. At most one zone loses data before a repair."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from random import Random

from .common import note, now, run, spawn

ZONES = ["north", "south", "west"]
AUTHORITY = [f"authority-{zone}" for zone in ZONES]
Stories = dict[str, Callable[[], None]]


def relays(zone: str) -> list[str]:
    return [f"relay-{zone}-0", f"relay-{zone}-1"]


def hold(seconds: float, fault: AbstractContextManager[None]) -> None:
    with fault:
        time.sleep(seconds)


class Nodes:
    def __init__(self, dice: Random) -> None:
        self.dice = Random(dice.random())
        dev = spawn("dev.log", "dev", "--dir", "net", "--relays-per-zone", 2, "--wss")
        listing = Path("net/cluster.json")
        while not listing.exists() and dev.poll() is None:
            time.sleep(0.2)
        self.ports = {it["name"]: it["address"].split(":")[1] for it in json.loads(listing.read_text())["nodes"]}
        dev.terminate()
        dev.wait()
        # Each node dials the others at a loopback address of its own, so that the firewall can tell it from a phone.
        self.hosts = {name: f"127.1.0.{index}" for index, name in enumerate(self.ports, 1)}
        for name, host in self.hosts.items():
            settings = Path("net", name, f"{name.split('-')[0]}.toml")
            routes = "".join(f'"127.0.0.1:{port}" = "{host}:{port}"\n' for port in self.ports.values())
            text = settings.read_text().replace('listen = "127.0.0.1', 'listen = "0.0.0.0')
            settings.write_text(f"{text}\n[routes]\n{routes}")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.leader = ""
        self.start(list(self.ports))
        self.await_repair()

    def start(self, names: list[str]) -> None:
        for name in names:
            if (settings := Path("net", name, "relay.toml")).exists():
                rest = re.sub(r"workers = \d+\n", "", settings.read_text())
                settings.write_text(f"workers = {self.dice.choice([1, 2, 4, 8])}\n{rest}")
            self.processes[name] = spawn(f"net/{name}/log", name.split("-")[0], "run", "--dir", f"net/{name}")

    def signal(self, names: list[str], number: int) -> None:
        for name in names:
            os.killpg(self.processes[name].pid, number)

    def await_repair(self) -> None:
        deadline, streak = time.monotonic() + 180, 0
        while streak < 4 and time.monotonic() < deadline:
            time.sleep(0.5)
            status = next(iter(run("status", "--timeout", 3)[1]), {})
            codes = {problem["code"] for problem in status.get("problems", [])}
            streak = streak + 1 if status.get("ready") and codes <= {"device_cloned"} else 0
            if zone := status.get("leader_zone"):
                self.leader = f"authority-{zone}"
        note("repaired", ok=streak == 4, problems=sorted(codes))

    @contextmanager
    def dead(self, names: list[str]) -> Iterator[None]:
        self.signal(names, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()
        since = now()
        time.sleep(1)  # A relay's worker dies just after its supervisor.
        yield
        if len(set(AUTHORITY) - set(names)) < 2:
            note("stale", since=since, relays=None)
        self.start(names)

    @contextmanager
    def paused(self, names: list[str]) -> Iterator[None]:
        self.signal(names, signal.SIGSTOP)
        yield
        self.signal(names, signal.SIGCONT)

    @contextmanager
    def cut(self, names: list[str], others: list[str] | None = None, allows_detours: bool = False) -> Iterator[None]:
        pairs = [(a, b) for a in names for b in others or self.ports if b not in names]
        rules = "".join(
            f"ip {end}addr {self.hosts[dialler]} tcp {end}port {self.ports[dialled]} drop\n"
            for pair in pairs
            for dialler, dialled in (pair, pair[::-1])
            for end in "ds"
        )
        if others == AUTHORITY and not allows_detours:
            # A relay gives its lease's link this priority, also through a peer.
            rules += "".join(f"ip daddr {self.hosts[name]} meta priority 0:6 drop\n" for name in names)
        table = f"table ip cuts {{\nchain cuts {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)
        since = now()
        yield
        if not allows_detours:
            note("stale", since=since, relays=[name.replace("-", ":") for name in names])
        subprocess.run(["nft", "delete", "table", "ip", "cuts"], check=True)

    def snapshot(self, names: list[str]) -> None:
        with self.paused(names):
            time.sleep(0.2)
            for name in names:
                subprocess.run(["cp", "-a", f"net/{name}/data", f"{name}.old"], check=True)

    def lose_disks(self, names: list[str]) -> None:
        """They return on their snapshots, or else empty."""
        with self.dead(names):
            for name in names:
                shutil.rmtree(f"net/{name}/data")
                if Path(f"{name}.old").exists():
                    Path(f"{name}.old").rename(f"net/{name}/data")

    def starve(self, names: list[str], seconds: float) -> None:
        """They run for a twentieth of the time."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            hold(0.19, self.paused(names))
            time.sleep(0.01)

    def stories(self) -> Stories:
        here, there = self.dice.sample(ZONES, 2)
        zone = [*relays(here), f"authority-{here}"]

        def old_disks() -> None:
            self.snapshot(zone)
            time.sleep(12)
            self.lose_disks(zone)

        def old_disks_and_no_authority() -> None:
            self.snapshot(relays(here))
            time.sleep(10)
            with self.cut(relays(here), AUTHORITY):
                self.lose_disks(relays(here))
                time.sleep(14)

        def old_disks_beside_a_dead_zone() -> None:
            self.snapshot(relays(there))
            with self.dead(zone):
                time.sleep(10)
                self.lose_disks(relays(there))
                time.sleep(8)

        def only_copy_away() -> None:
            (third,) = set(ZONES) - {here, there}
            with self.cut(relays(here)):
                time.sleep(8)
                self.signal(relays(third), signal.SIGSTOP)
                self.lose_disks(relays(there))
            hold(12, self.paused(relays(third)))

        return {
            "a relay and the leader die": lambda: hold(8, self.dead([zone[0], self.leader])),
            "a zone's relays freeze": lambda: hold(14, self.paused(relays(here))),
            "the leader freezes": lambda: hold(12, self.paused([self.leader])),
            "the leader's zone is cut off": lambda: hold(22, self.cut([self.leader, *relays(self.leader[10:])])),
            "relays are cut from the authority": lambda: hold(22, self.cut(relays(here), AUTHORITY)),
            "the authority dies": lambda: hold(20, self.dead(AUTHORITY)),
            "every node dies": lambda: hold(2, self.dead(list(self.ports))),
            "a zone returns empty": lambda: self.lose_disks(zone),
            "a zone returns on old disks": old_disks,
            "old disks return cut from the authority": old_disks_and_no_authority,
            "old disks return beside a dead zone": old_disks_beside_a_dead_zone,
            "the only copy is frozen": only_copy_away,
        }

    def stories_of_stand_ins(self) -> Stories:
        """Other relays stand in for one that fails, as carriers, heirs or quicker custodians, and then fail too."""
        here, there, third = (self.dice.sample(relays(zone), 2) for zone in self.dice.sample(ZONES, 3))

        def carriers_fail() -> None:
            with self.cut(here + there, AUTHORITY, allows_detours=True):
                time.sleep(10)
                hold(8, self.paused(third[:1]))
                hold(6, self.dead([third[1], self.leader]))

        def heir_loses_its_disk() -> None:
            owner, heir = here
            self.snapshot(self.dice.choice([[owner], [heir], here]))
            hold(15, self.dead([owner]))
            time.sleep(self.dice.uniform(0, 2))
            with self.paused(there[:1]):
                self.lose_disks(here)
                time.sleep(5)

        def survivors_fail() -> None:
            with self.dead(here[:1]):
                time.sleep(13)
                with self.dead(there[:1]):
                    time.sleep(self.dice.uniform(5, 13))
                    hold(0, self.dead(third[:1]))
                    time.sleep(5)

        def starved_beside_a_refill() -> None:
            self.starve(here, 10)
            self.lose_disks(there)
            self.starve(here, 12)

        return {
            "two zones take detours, and their carriers fail": carriers_fail,
            "an heir loses its disk as it hands back": heir_loses_its_disk,
            "an heir's survivors fail in turn": survivors_fail,
            "one zone starves while another refills": starved_beside_a_refill,
        }

    def search(self, markers: list[bytes]) -> None:
        for path in Path("net").glob("*/**/*"):
            try:
                content = path.read_bytes()
            except (IsADirectoryError, FileNotFoundError):
                continue
            note("searched", bytes=len(content), found=[str(path) for marker in markers if marker in content])
            if path.name == "log" and b"panicked" in content:
                note("surprise", what=f"a panic in {path}")
