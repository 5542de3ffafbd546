"""A network as its operator sets it up and mends it, by docs/run-a-network.md and docs/authority.md."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import threading
import time
from functools import cache
from pathlib import Path
from typing import IO, Any

from .command import CURRENT, Answer, Record, need, wait_for
from .nodes import Node, Nodes

ZONES = ("north", "south", "west")
RELAYS = [f"{zone}-0" for zone in ZONES]
CONSENTS: dict[tuple[str, ...], list[str]] = {
    ("mission", "set"): ["--yes"],
    ("device", "sync"): ["--move-by-name", "--new-mission=*"],
}
# The id under which `authority resume-deliveries` lists the wait after a restore.
RESTORE = b"postern/restored".hex()
networks = itertools.count(1)


@cache
def consents(program: Path, *command: str) -> list[str]:
    """Those that this release's command knows."""
    options = CONSENTS.get(command, [])
    known = subprocess.run([program, *command, "--help"], capture_output=True, text=True).stdout if options else ""
    return [it for it in options if it.split("=")[0] in known]


def is_heard(relay: Record) -> bool:
    return relay["silent_ms"] is not None and relay["silent_ms"] < 1500


class Deployment:
    def __init__(self, root: Path, program: Path = CURRENT) -> None:
        self.root, self.nodes = root, Nodes(root, program)
        self.admin, self.root_key = root / "net/admin.toml", root / "net/root.key"
        self.mounts: list[Path] = []
        self.cleanups = contextlib.ExitStack()
        self.children: list[subprocess.Popen[Any]] = []
        # A loopback address of its own, so that two networks of one scene never want one port.
        self.host, self.ports = f"127.100.{next(networks)}.1", itertools.count(21000)

    def close(self) -> None:
        self.cleanups.close()
        for child in self.children:
            if child.poll() is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(child.pid, signal.SIGKILL)
                child.wait()
        self.nodes.kill(*self.nodes)
        for mount in self.mounts:
            subprocess.run(["umount", "--lazy", mount], check=True)

    def address(self) -> str:
        return f"{self.host}:{next(self.ports)}"

    def call(self, machine: str, words: list[object], must: bool, program: Path | None) -> Answer:
        began = time.monotonic()
        done = subprocess.run(
            [program or self.nodes.program, *map(str, words)],
            env=os.environ | self.nodes.environments.get(machine, {}),
            cwd=self.root,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=600,
        )
        answer = Answer(done.returncode, done.stdout, done.stderr)
        said = " ".join(str(word)[:40] for word in words[2:14])
        print(f"{machine}, {time.monotonic() - began:.1f} s: {said}: {answer}")
        need(not (must and answer.code), f"`{said}`: {answer}")
        return answer

    def spawn(self, machine: str, *words: object, out: int | IO[Any] = subprocess.PIPE) -> subprocess.Popen[bytes]:
        """A process that ends with the network at the latest."""
        child = subprocess.Popen(
            [str(word) for word in words],
            env=os.environ | self.nodes.environments.get(machine, {}),
            stdin=subprocess.PIPE,
            stdout=out,
            start_new_session=True,
        )
        self.children.append(child)
        return child

    def op(
        self, *words: object, must: bool = True, key: Path | None = None, plain: bool = False, meant: bool = False
    ) -> Answer:
        """If it is `meant`, the command is told not to ask, in whatever options its release has for that."""
        form = [] if plain else ["--json"]
        consent = consents(self.nodes.program, *map(str, words[:2])) if meant else []
        return self.call("operator", ["--admin", key or self.admin, *form, *words, *consent], must, None)

    def add_operator(self, name: str, role: str, *options: str) -> Path:
        key = self.root / f"{name}.toml"
        self.op("operator", "add", name, "--role", role, "--out", key, *options)
        return key

    def mount(self, folder: Path, mib: int) -> None:
        """Gives the folder a small disk of its own."""
        folder.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "none", folder], check=True)
        self.mounts.append(folder)

    def fill_disk(self, relay: str) -> None:
        with (self.nodes[relay].data / "other-file").open("ab", buffering=0) as file, contextlib.suppress(OSError):
            while True:
                file.write(bytes(1 << 16))

    def init(self, partitions: int | None = None) -> None:
        addresses = {zone: self.address() for zone in ZONES}
        words = [word for zone in ZONES for word in ("--authority", f"{zone}={addresses[zone]}")]
        self.op("init", "--dir", self.root / "net", *words, *(["--partitions", partitions] if partitions else []))
        for zone in ZONES:
            self._keep_authority(f"authority-{zone}", self.root / f"net/authority-{zone}", addresses[zone])

    def _keep_authority(self, name: str, folder: Path, address: str) -> None:
        """Also stores the copy of its folder that the manual asks for."""
        node = self.nodes[name] = Node("authority", folder, address, self.address())
        lines = [line for line in node.settings.read_text().splitlines(True) if not line.startswith("metrics")]
        node.settings.write_text("".join(lines))
        node.configure(f'metrics = "{node.metrics}"')
        shutil.copytree(folder, self.root / "offline" / name)

    def found(self) -> None:
        """The authority's first start."""
        self.nodes.start(*self.nodes.authorities)
        # Releases before 0.4.0 have no such step.
        if "found" in self.op("authority", "help", plain=True).text.split():
            self.op("authority", "found", "--root-key", self.root_key, "--timeout", "60s")

    def invite_relay(self, name: str, disk_mib: int | None = None, address: str | None = None) -> Node:
        """Its name begins with its zone."""
        node = self.nodes[name] = Node("relay", self.root / name, address or self.address(), self.address())
        invite = self.op("relay", "add", name, "--zone", name.split("-")[0], "--address", node.address).last["invite"]
        addresses = ("--listen", node.address, "--metrics", node.metrics)
        self.op("relay", "init", "--dir", node.folder, "--invite", invite, *addresses)
        if disk_mib:
            self.mount(node.data, disk_mib)
        return node

    def add_relay(self, name: str, address: str | None = None) -> None:
        self.invite_relay(name, address=address)
        self.nodes.start(name)

    def first_relays(self, names: list[str], disks: dict[str, int] | None = None, patience: float = 90) -> None:
        for name in names:
            self.invite_relay(name, (disks or {}).get(name))
        self.nodes.start(*names)
        self.settle(patience)

    def status(self) -> Record:
        done = subprocess.run(
            [self.nodes.program, "--admin", self.admin, "--json", "status", "--timeout", "3"],
            env=os.environ | self.nodes.environments.get("operator", {}),
            capture_output=True,
            text=True,
        )
        return Answer(done.returncode, done.stdout).last

    def advice(self) -> str:
        """`status` as the operator reads it."""
        answer = self.op("status", "--timeout", "3", must=False, plain=True)
        return answer.text or answer.errors

    def leader(self) -> str:
        return "authority-" + str(next(it["zone"] for it in self.status()["authority"] if it["state"] == "leading"))

    def problems(self) -> list[str]:
        return [problem["code"] for problem in self.status().get("problems", [])]

    def relay(self, name: str) -> Record:
        return dict(next(relay for relay in self.status()["relays"] if relay["name"] == name))

    def is_well(self) -> bool:
        status = self.status()
        return (
            bool(status.get("ready"))
            and not status["problems"]
            and not status["copies"]["moving"]
            and status["placement_epoch"] == status["effective_epoch"]
            and all(is_heard(relay) for relay in status["relays"] if self._runs(relay))
        )

    def _runs(self, relay: Record) -> bool:
        name = relay["name"]
        return relay["state"] != "written_off" and name in self.nodes and self.nodes[name].process is not None

    def becomes_well(self, seconds: float) -> bool:
        return wait_for(self.is_well, seconds)

    def settle(self, seconds: float = 90) -> None:
        if not self.becomes_well(seconds):
            need(False, f"not well after {seconds} s: {self.advice()}")

    def backup(self, name: str = "backup") -> Path:
        self.op("authority", "backup", self.root / name)
        return self.root / name

    def load_backup(self, backup: Path, *names: str, resumes: bool = True) -> None:
        """With `resumes`, an operator who knows of no lost revocation resumes deliveries as soon as a node leads."""
        for name in names or self.nodes.authorities:
            restore = ("authority", "restore", backup, "--dir", self.nodes[name].folder)
            tried = self.op(*restore, must=False)
            if tried.code != 0:
                need("Add --root-key" in tried.errors, tried.errors)
                self.op(*restore, "--root-key", self.root_key)
        if resumes and self.nodes.program == CURRENT:
            is_over = threading.Event()
            self.cleanups.callback(is_over.set)
            threading.Thread(target=self._resume_deliveries, args=[is_over], daemon=True).start()

    def _resume_deliveries(self, is_over: threading.Event) -> None:
        words = ["authority", "resume-deliveries", "--root-key", self.root_key, "--give-up", RESTORE, "--yes"]
        command: list[str] = [str(it) for it in (CURRENT, "--admin", self.admin, *words, "--timeout", "2s")]
        environment = os.environ | self.nodes.environments.get("operator", {})
        while not is_over.wait(0.3):
            if not subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True).returncode:
                return

    def restore(self, backup: Path, resumes: bool = True) -> None:
        self.nodes.stop(*self.nodes.authorities)
        self.load_backup(backup, resumes=resumes)
        self.nodes.start(*self.nodes.authorities)

    def replace_node(self, zone: str, settles: bool = True) -> Node:
        """Kills the zone's first authority node, and gives it. Its successor is `new-ZONE`."""
        self.nodes.kill(f"authority-{zone}")
        old, address, folder = self.nodes.pop(f"authority-{zone}"), self.address(), self.root / f"new-{zone}"
        source = self.nodes[self.nodes.authorities[0]].folder
        new = ("--dir", folder, "--zone", zone, "--address", address)
        key = self.op("authority", "prepare", "--from", source, *new).last["key"]
        self._keep_authority(folder.name, folder, address)
        self.nodes.start(folder.name)
        self.op("authority", "replace", zone, "--address", address, "--key", key, "--timeout", "60s")
        if settles:
            self.settle()
        return old

    def use_stored_copy(self, name: str) -> None:
        """The node's machine is gone, and the copy that was made with its folder takes its place."""
        shutil.rmtree(self.nodes[name].folder)
        shutil.copytree(self.root / "offline" / name, self.nodes[name].folder)

    def upgrade_stopped(self) -> None:
        """As the manual has it for releases before the last: all nodes stop, and start on the present programs."""
        self.nodes.stop(*self.nodes)
        self.nodes.program = CURRENT
        self.nodes.start(*self.nodes)
        self.settle()

    def upgrade(self, relays: list[str], program: Path = CURRENT) -> None:
        """Those relays one by one, and then the authority, as the changelog says."""
        for name in relays:
            self.nodes.stop(name)
            self.nodes.start(name, program=program)
            time.sleep(1)
            self.becomes_well(20)
        self.nodes.stop(*self.nodes.authorities)
        self.nodes.program = program
        self.nodes.start(*self.nodes.authorities)
