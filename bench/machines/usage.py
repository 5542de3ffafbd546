"""What this machine spends, once a second."""

import json
import os
import re
import time
import timeit
import urllib.request
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from layout import HERE, LOGS, METRICS_PORT, NODE, run
from node import TARGET
from threads import Threads

TICKS, PAGE, SECTOR = 100, 4096, 512
STEPS = 500_000
QUIET_BYTES, QUIET_SECONDS = 20e6, 5


def watch() -> None:
    machine = {"role": HERE.role, "name": HERE.name if HERE.role == "driver" else TARGET}
    (LOGS / "machine.json").write_text(json.dumps(machine | {"cores": os.cpu_count(), "speed": speed()}))
    threads = Threads()
    while True:
        print(json.dumps({name: round(value, 2) for name, value in (sample() | threads.sample()).items()}), flush=True)
        threads.watch_busiest(seconds=1)


def speed() -> float:
    """Millions of steps of one fixed loop for each second of CPU, to tell slow processors from quick ones."""
    return STEPS / 1e6 / min(timeit.repeat(lambda: sum(range(STEPS)), timer=time.thread_time, number=1, repeat=20))


def await_quiet_disk() -> None:
    written = 0.0
    while (now := sample()["written"] * SECTOR) - written > QUIET_BYTES:
        written = now
        time.sleep(QUIET_SECONDS)


def sample() -> dict[str, float]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    now = {"at": time.time(), "busy": sum(ticks[:3] + ticks[5:7]) / TICKS, "stolen": ticks[7] / TICKS}
    now["interrupts"] = sum(ticks[5:7]) / TICKS
    now["stalled"] = ticks[4] / TICKS
    now |= dict.fromkeys(("cpu", "memory", "reads", "read", "writes", "written", "disk", "turn"), 0)
    for pid in run("pgrep", "^postern", check=False).split():
        with suppress(OSError):
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            now["cpu"] += (int(stat[11]) + int(stat[12])) / TICKS
            now["memory"] += int(stat[21]) * PAGE
    for disk in Path("/sys/block").glob("*/device"):
        counts = [int(word) for word in (disk.parent / "stat").read_text().split()]
        for name, count in zip(("reads", "read", "writes", "written"), counts[:8:2], strict=True):
            now[name] += count
    if HERE.role != "driver":
        with suppress(OSError):
            now["disk"] = sum(file.stat().st_blocks for file in NODE.rglob("*")) * SECTOR
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with suppress(OSError), direct.open(f"http://127.0.0.1:{METRICS_PORT}/metrics", timeout=1) as page:
            turns = re.findall(r"^postern\S*longest_turn_seconds (\S+)", page.read().decode(), re.MULTILINE)
            now["turn"] = max(map(float, turns), default=0)
    return now


def summary(since: float, seconds: float) -> str:
    samples = map(json.loads, (LOGS / "usage.log").read_text().splitlines())
    span = [it for it in samples if since <= it["at"] <= since + seconds]

    def rate(name: str) -> float:
        # A restart sets a process's count back.
        steps = (max(0, late[name] - early[name]) for early, late in pairwise(span))
        return float(sum(steps) / (span[-1]["at"] - span[0]["at"]))

    def most(name: str) -> float:
        return float(max(it[name] for it in span))

    return (
        f"{HERE.role[0]} cores {rate('cpu'):.2f}/{rate('busy'):.2f} stolen {rate('stolen'):.2f}"
        f" MB {most('memory') / 1e6:.0f} disk {most('disk') / 1e6:.0f} turn {most('turn') * 1e3:.0f}"
        f" r {rate('reads'):.0f}/{rate('read') * SECTOR / 1e6:.0f}MB"
        f" w {rate('writes'):.0f}/{rate('written') * SECTOR / 1e6:.0f}MB"
    )
