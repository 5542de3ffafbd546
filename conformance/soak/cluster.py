"""A `postern dev` cluster, driven from outside: by the command, by signals and through its folders."""

import base64
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from client.device import Device
from client.link import now
from client.recorder import Recorder

Json = dict[str, Any]


def program(name: str) -> str:
    return str(Path(os.environ.get("POSTERN_BIN", Path(__file__).parents[2] / "target/debug")) / name)


def wait_for(what: str, done: Callable[[], object], patience: float = 120) -> None:
    deadline = time.monotonic() + patience
    while not done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {patience} s for {what}")
        time.sleep(0.05)


def thread_states(group: int) -> set[str]:
    """The states of a node's threads: those of its first process, and of that one's children."""
    states, processes = set(), [group]
    for process in processes:
        for task in Path(f"/proc/{process}/task").glob("*"):
            with suppress(OSError):
                states.add((task / "stat").read_text().rpartition(") ")[2][0])
                processes += map(int, (task / "children").read_text().split())
    return states


@dataclass
class Node:
    name: str
    address: str
    data: Path
    log: Path
    command: list[str]
    pid: int | None
    child: subprocess.Popen[bytes] | None = None

    def signal(self, number: int) -> None:
        if self.pid:
            with suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def pause(self) -> None:
        self.signal(signal.SIGSTOP)
        wait_for(f"{self.name} to stop", lambda: not self.pid or thread_states(self.pid) <= {"T", "Z"})

    def resume(self) -> None:
        self.signal(signal.SIGCONT)

    def kill(self) -> None:
        # Once stopped, a worker can no longer write, even if it outlives its supervisor by a moment.
        self.pause()
        self.signal(signal.SIGKILL)
        if self.child:
            self.child.wait()
        self.pid = self.child = None

    def start(self) -> None:
        if not self.pid:
            with self.log.open("ab") as log:
                self.child = subprocess.Popen(self.command, stdout=log, stderr=log, process_group=0)
            self.pid = self.child.pid

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data)

    def snapshot(self) -> None:
        self.pause()
        shutil.rmtree(self.data.with_name("old-data"), ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, self.data.with_name("old-data")], check=True)
        self.resume()

    def rollback(self) -> None:
        self.wipe()
        self.data.with_name("old-data").rename(self.data)


class Cluster:
    """`nodes` are keyed as fault targets are: relay:ZONE:INDEX and authority:ZONE."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.nodes = {
            node["name"].replace("-", ":"): Node(
                node["name"], node["address"], Path(node["data"]), Path(node["log"]), node["command"], node["pid"]
            )
            for node in json.loads((folder / "dev/cluster.json").read_text())["nodes"]
        }
        self.relays = {node.address: target for target, node in self.nodes.items() if target.startswith("relay")}
        self.recorder = Recorder(self.relays)

    def run(self, *arguments: str | Path, expect: tuple[int, ...] = (0,)) -> list[Json]:
        """Runs `postern`, and gives what it printed."""
        command = [program("postern"), "--json", "--admin", self.folder / "dev/admin.toml", *arguments]
        if "--timeout" not in arguments:
            command += ["--timeout", "120s"]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode not in expect:
            raise RuntimeError(f"postern {arguments} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    def invite(self, name: str, mission: str) -> str:
        return str(self.run("device", "add", name, "--mission", mission)[0]["invite"])

    def python_device(self, name: str, mission: str = "m") -> Device:
        device = Device(self.invite(name, mission), self.recorder)
        device.join()
        return device

    def rust_device(self, name: str, mission: str = "m") -> "RustDevice":
        self.run("join", self.invite(name, mission), "--home", self.folder / name)
        return RustDevice(self, name)

    def grant(self, sender: str, recipient: str, valid_for: str = "1d") -> None:
        asked_at = now()
        change = self.run("grant", "add", sender, recipient, "--for", valid_for, "--regrant")[0]["changes"][0]
        self.recorder.note(
            "granted", asked_at=asked_at, edges=[[sender, recipient]], expires_at=change["expires_at"] * 1000
        )

    def restrict(self, verb: str, subject: str | tuple[str, str]) -> int:
        """Revokes, suspends or resumes a device or an edge, and gives the number once it is committed."""
        fields = {"devices": [subject]} if isinstance(subject, str) else {"edges": [list(subject)]}
        selector = ("--device", subject) if isinstance(subject, str) else ("--edge", ":".join(subject))
        self.recorder.note(f"{verb}_asked", fields)
        number: int = self.run(verb, *selector, "--yes")[0]["number"]
        self.recorder.note(f"{verb}_committed", fields, number=number)
        return number

    def report(self, number: int, device: str) -> None:
        """Records what a revocation's report says of the device."""
        (account,) = self.run("revocation", "report", str(number))[0]["devices"]
        self.recorder.note(
            "reported",
            account["total"],
            number=number,
            device=device,
            vouched=account["vouched"],
            in_doubt="doubt_until" in account,
            all_named=not account["unnamed"],
            edges=[{"from": edge["from"], **edge["tally"]} for edge in account["edges"]],
            bundles=[[bundle["id"], bundle["from"]] for bundle in account["bundles"]],
        )

    def fault(self, action: str, target: str) -> None:
        """A fault is recorded once it is in force, and its undoing before that begins."""
        undoes = action in ("start", "resume")
        if undoes:
            self.recorder.note("fault", action=action, target=target)
        getattr(self.nodes[target], action)()
        if not undoes:
            self.recorder.note("fault", action=action, target=target)

    def await_repair(self) -> None:
        """Reports can be 2 s old, so status has to look well for longer than that."""
        well_since = time.monotonic()

        def is_repaired() -> bool:
            nonlocal well_since
            status = self.run("status", expect=(0, 1, 3))
            if not status or not status[0]["ready"] or status[0]["copies"]["short_of_copies"]:
                well_since = time.monotonic()
            time.sleep(0.2)
            return time.monotonic() - well_since > 3

        wait_for("repair", is_repaired)

    def search(self, secrets: list[bytes]) -> None:
        """Looks for the secrets in every node's files and log, also as hexadecimal text."""
        needles = secrets + [secret.hex().encode() for secret in secrets]
        size, found = 0, []
        for path in (self.folder / "dev").rglob("*"):
            with suppress(FileNotFoundError, IsADirectoryError):
                content = path.read_bytes()
                size += len(content)
                content = content.rstrip(b"\0") + bytes(32)  # Most of a file is unused space.
                if any(needle in content for needle in needles):
                    found.append(str(path))
        self.recorder.note("searched", bytes=size, found=found)


@dataclass
class RustDevice:
    """The Rust library, through `postern send` and `postern recv`."""

    cluster: Cluster
    name: str

    def send(self, to: list[str], payload: bytes, valid_for: str = "1h") -> Json:
        file = self.cluster.folder / f"{self.name}.payload"
        file.write_bytes(payload)
        recipients = [word for name in to for word in ("--to", name)]
        return self.run("send", *recipients, "--valid-for", valid_for, "--file", file)[0]

    def receive(self) -> list[Json]:
        events = self.run("recv")
        for event in events:
            if event["event"] == "bundle":
                event["payload"] = base64.b64decode(event.pop("payload_base64"))
        return events

    def run(self, *arguments: str | Path) -> list[Json]:
        return self.cluster.run(*arguments, "--home", self.cluster.folder / self.name)


@contextmanager
def dev_cluster(folder: Path, relays_per_zone: int = 1) -> Iterator[Cluster]:
    folder.mkdir(parents=True, exist_ok=True)
    command = [program("postern"), "dev", "--dir", str(folder / "dev"), "--relays-per-zone", str(relays_per_zone)]
    with (folder / "dev.log").open("wb") as log, subprocess.Popen(command, stdout=log, stderr=log) as dev:
        nodes: list[Node] = []
        try:
            wait_for("postern dev", lambda: (folder / "dev/cluster.json").exists() or dev.poll() is not None)
            cluster = Cluster(folder)
            nodes += cluster.nodes.values()
            yield cluster
        finally:
            for node in nodes:
                node.kill()
            dev.terminate()
