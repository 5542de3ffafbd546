"""What one machine has noted in its folder of logs, read back after the run."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from pathlib import Path
from typing import Any

Json = dict[str, Any]
WAITS = "for_one_thread", "for_messages", "for_a_batch", "for_a_thread", "for_the_disk", "for_a_fault", "for_other"
THREAD = "thread "
UNDOINGS = "start", "heal", "resume", "unthrottle"


class Machine:
    def __init__(self, logs: Path) -> None:
        described = json.loads((logs / "machine.json").read_text())
        self.name: str = described["name"]
        self.role: str = described["role"]
        self.cores: int = described["cores"]
        self.speed: float = described["speed"]
        self._samples, self._faults = read_lines(logs / "usage.log"), read_lines(logs / "faults.jsonl")
        report = logs / "report.json"
        self.report: Json | None = json.loads(report.read_text()) if report.exists() else None

    def shares(self, since: float, until: float) -> dict[str, float]:
        """Of all cores' time. The idle part is dealt out by what the busiest thread was doing."""
        spent = self._spent(since, until)
        whole = max(spent["at"], 1) * self.cores
        # All else on such a machine moves packets: the kernel's interrupts and threads, and any tunnel.
        packets = max(0, spent["busy"] - spent["computing"] - spent["socket_calls"] - spent["disk_calls"])
        seconds = {name: spent[name] for name in ("computing", "socket_calls", "stolen")}
        seconds |= {"packets": packets, "disk": spent["disk_calls"] + spent["stalled"]}
        idle, watched = max(0, whole - sum(seconds.values())), sum(spent[wait] for wait in WAITS) or 1
        seconds |= {wait: idle * spent[wait] / watched for wait in WAITS}
        return {name: part / whole for name, part in seconds.items()}

    def busiest_share(self, since: float, until: float) -> float:
        """The part of the time in which the busiest thread ran, or waited for a core."""
        spent = self._spent(since, until)
        return spent["for_one_thread"] / (sum(spent[wait] for wait in WAITS) or 1)

    def threads(self, since: float, until: float) -> dict[str, float]:
        """The cores that the threads of each name used together."""
        spent = self._spent(since, until)
        seconds = max(spent["at"], 1)
        return {name.removeprefix(THREAD): it / seconds for name, it in spent.items() if name.startswith(THREAD)}

    def most(self, name: str) -> float:
        return float(max(sample[name] for sample in self._samples))

    def most_cores(self, seconds: int) -> float:
        """That Postern's threads used together, in any span of so many seconds."""
        starts = range(round(self._samples[0]["at"]), round(self._samples[-1]["at"]) - seconds)
        return max((sum(self.threads(start, start + seconds).values()) for start in starts), default=0)

    def is_out(self, at: float) -> bool:
        """Whether a fault was in force. A relay counts as up from its start, even before it has caught up."""
        earlier = self.faults(0, at)
        return bool(earlier) and earlier[-1] not in UNDOINGS

    def faults(self, since: float, until: float) -> list[str]:
        return [it["action"] for it in self._faults if since <= it["at"] / 1e6 <= until]

    def _spent(self, since: float, until: float) -> dict[str, float]:
        first = max(0, bisect_right(self._samples, since, key=lambda it: it["at"]) - 1)
        last = min(len(self._samples) - 1, bisect_left(self._samples, until, key=lambda it: it["at"]))
        early, late = self._samples[first], self._samples[last]
        return defaultdict(float, {name: value - early.get(name, 0) for name, value in late.items()})


def read_lines(file: Path) -> list[Json]:
    """The last line may have been copied while it was written."""
    lines = file.read_text().splitlines(keepends=True) if file.exists() else []
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("\n")]
