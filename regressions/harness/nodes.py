"""The processes of a network's authority nodes and relays."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from .command import need, wait_for


@dataclass
class Node:
    role: str
    folder: Path
    address: str
    metrics: str
    process: subprocess.Popen[bytes] | None = None

    @property
    def data(self) -> Path:
        return self.folder / "data"

    @property
    def settings(self) -> Path:
        return self.folder / f"{self.role}.toml"

    def configure(self, line: str) -> None:
        # In front, so that it lands in no table.
        self.settings.write_text(f"{line}\n{self.settings.read_text()}")

    def probe(self, path: str) -> int | None:
        """The HTTP status of a health check."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return int(opener.open(f"http://{self.metrics}{path}", timeout=3).status)
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return None


def host_and_port(address: str) -> tuple[str, int]:
    host, port = address.rsplit(":", 1)
    return host, int(port)


def is_free(address: str) -> bool:
    with contextlib.suppress(OSError):
        socket.create_server(host_and_port(address)).close()
        return True
    return False


class Nodes(dict[str, Node]):
    def __init__(self, root: Path, program: Path) -> None:
        self.root, self.program = root, program
        # Where the relays keep their witness files.
        self.memory = tempfile.mkdtemp(dir=os.environ.get("RUNTIME_DIRECTORY", root))
        # What a machine adds to the environment, by the name of its node or device, or "operator".
        self.environments: dict[str, dict[str, str]] = {}

    @property
    def authorities(self) -> list[str]:
        return [name for name, node in self.items() if node.role == "authority"]

    @property
    def relays(self) -> list[str]:
        return [name for name, node in self.items() if node.role == "relay"]

    def at(self, address: str) -> str:
        return next(name for name, node in self.items() if node.address == address)

    def log(self, name: str) -> Path:
        return self.root / f"{name}.log"

    def start(self, *names: str, program: Path | None = None) -> None:
        for name in names:
            node = self[name]
            with self.log(name).open("a") as log:
                node.process = subprocess.Popen(
                    [program or self.program, node.role, "run", "--dir", node.folder],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    env=os.environ | {"RUNTIME_DIRECTORY": self.memory} | self.environments.get(name, {}),
                )

    def signal(self, number: int, *names: str) -> None:
        for name in names:
            if process := self[name].process:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, number)

    def freeze(self, *names: str) -> None:
        self.signal(signal.SIGSTOP, *names)

    def thaw(self, *names: str) -> None:
        self.signal(signal.SIGCONT, *names)

    def kill(self, *names: str) -> None:
        self.signal(signal.SIGKILL, *names)
        for name in names:
            node = self[name]
            if node.process:
                node.process.wait()
                node.process = None
                self._wait_for_ports(node)

    def _wait_for_ports(self, node: Node) -> None:
        """A relay's worker dies a little later than the process that supervises it."""
        need(wait_for(lambda: is_free(node.address) and is_free(node.metrics), 30, 0.02), "a dead node keeps its ports")

    def stop(self, *names: str) -> None:
        processes = [process for name in names if (process := self[name].process)]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(30)
        self.kill(*names)

    def restart(self, *names: str) -> None:
        self.stop(*names)
        self.start(*names)

    def crash_and_restart(self, *names: str) -> None:
        self.kill(*names)
        self.start(*names)

    def wipe(self, *names: str) -> None:
        """They are killed, lose their data, and stay down."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self[name].data)

    def give_up_data(self, *names: str) -> None:
        """What the manual asks for if every relay's data is lost."""
        for name in names:
            (self[name].folder / "disk.toml").unlink(missing_ok=True)

    def snapshot(self, *names: str) -> None:
        """Copies their folders, all as of one moment."""
        self.freeze(*names)
        for name in names:
            subprocess.run(["cp", "-a", self[name].folder, self.root / f"{name}.snapshot"], check=True)
        self.thaw(*names)

    def put_back(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self[name].folder)
            (self.root / f"{name}.snapshot").rename(self[name].folder)
