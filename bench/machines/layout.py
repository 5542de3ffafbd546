"""Which machine does what, and where this one keeps its files."""

import os
import subprocess
from pathlib import Path
from typing import IO, NamedTuple

ZONES = ("north", "south", "west")
NODE_PORT, MEETING_PORT, CLOCK_PORT, HISTORY_PORT, STEP_PORT = range(7400, 7405)
METRICS_PORT = 9470


class Host(NamedTuple):
    name: str
    role: str
    zone: str


SHARED, WORK, LOGS = (Path(os.environ[f"BENCH_{name}"]).resolve() for name in ("SHARED", "WORK", "LOGS"))
HOSTS = [Host(*line.split()) for line in (SHARED / "hosts").read_text().splitlines()]
HERE = next(host for host in HOSTS if host.name == os.environ["BENCH_HOST"])
CONDUCTOR = next(host for host in HOSTS if host[1:] == ("driver", ZONES[0]))
ADMIN, NODE, HISTORY = WORK / "net/admin.toml", WORK / "node", WORK / "history"


def hosts(role: str, zone: str | None = None) -> list[Host]:
    return [host for host in HOSTS if host.role == role and zone in (None, host.zone)]


def place_in_zone() -> int:
    return hosts(HERE.role, HERE.zone).index(HERE)


def run(*words: object, text: str | None = None, check: bool = True) -> str:
    command = [str(word) for word in words]
    return subprocess.run(command, input=text, stdout=subprocess.PIPE, text=True, check=check).stdout.strip()


def start(name: str, *words: object, stdin: IO[bytes] | int = subprocess.DEVNULL) -> None:
    """Leaves the program running, in a process group of its own."""
    with (LOGS / f"{name}.log").open("a") as log:
        command = [str(word) for word in words]
        child = subprocess.Popen(command, stdin=stdin, stdout=log, stderr=log, start_new_session=True)
    (LOGS / f"{name}.pid").write_text(str(child.pid))


def group(name: str) -> int:
    return int((LOGS / f"{name}.pid").read_text())
