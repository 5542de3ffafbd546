"""Which scene starts next, and when."""

import os
import time
from pathlib import Path

import pytest

SLOWEST = Path(__file__).parents[1] / "slowest.txt"
# Nodes lose their leases when they wait for a core, and running scenes have bursts. So much stays idle.
MOST_BUSY = 0.75
SCENES_FOR_EACH_CORE = 3
# A scene shows in the load only once its nodes have started, so each core admits one in this many seconds.
SECONDS_BETWEEN_STARTS = 4


def slowest_first(items: list[pytest.Item]) -> list[pytest.Item]:
    """A scene that is not listed keeps its place, behind those that are."""
    rows = (line.split(maxsplit=2) for line in SLOWEST.read_text().splitlines())
    seconds = {name: float(wall) for wall, _, name in rows}
    return sorted(items, key=lambda item: -seconds.get(item.nodeid, 0))


def cpu_ticks() -> tuple[int, int]:
    """The busy ones and all, on the cores that this process may use. Work at a low priority counts as idle."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    user, nice, system, idle, disk, hard, soft, stolen = (
        sum(map(int, column)) for column in zip(*(row[1:9] for row in rows if row[0] in names), strict=True)
    )
    busy = user + system + hard + soft + stolen
    return busy, busy + nice + idle + disk


class Pace:
    """A number keeps that many scenes running. `auto` starts another whenever the machine has cores to spare."""

    def __init__(self, at_once: str) -> None:
        cores = len(os.sched_getaffinity(0))
        self.least = max(1, cores // 4) if at_once == "auto" else max(1, int(at_once))
        self.most = cores * SCENES_FOR_EACH_CORE if at_once == "auto" else self.least
        self.pause = SECONDS_BETWEEN_STARTS / cores
        self.looked_at, self.ticks = time.monotonic(), cpu_ticks()
        self.busy = 0.0

    def has_room(self, running: int) -> bool:
        return running < self.least or (self._has_idle_cores() and running < self.most)

    def _has_idle_cores(self) -> bool:
        if time.monotonic() < self.looked_at + self.pause:
            return False
        before, self.looked_at, self.ticks = self.ticks, time.monotonic(), cpu_ticks()
        lately = (self.ticks[0] - before[0]) / max(1, self.ticks[1] - before[1])
        # One quiet moment in a busy spell is no room.
        self.busy += (lately - self.busy) / 4
        return max(lately, self.busy) < MOST_BUSY
