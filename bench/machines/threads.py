"""What the threads of this machine's `postern` programs spend their time on, from `/proc`."""

import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from layout import run
from records import THREAD

TICKS, LOOKS_A_SECOND = 100, 20
# By a part of the name of the kernel function in which a thread sleeps.
SLEEPS = {"poll": "for_messages", "nanosleep": "for_a_batch", "futex": "for_a_thread", "signal": "for_a_fault"}


class Threads:
    """Every figure is in seconds, and only grows, also across a restart."""

    def __init__(self) -> None:
        self._totals: dict[str, float] = defaultdict(float)
        self._times: dict[Path, tuple[float, float]] = {}
        self._busiest: Path | None = None

    def sample(self) -> dict[str, float]:
        """The store's threads do all the disk's work, so the others' time in the kernel goes to sockets and waking."""
        earlier, self._times, spent = self._times, {}, {}
        for pid in run("pgrep", "^postern", check=False).split():
            with suppress(OSError):
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    name, _, rest = (thread / "stat").read_text().partition("(")[2].rpartition(")")
                    user, kernel = self._times[thread] = int(rest.split()[11]) / TICKS, int(rest.split()[12]) / TICKS
                    user_before, kernel_before = earlier.get(thread, (0, 0))
                    self._totals["computing"] += user - user_before
                    self._totals["disk_calls" if name.startswith("store") else "socket_calls"] += kernel - kernel_before
                    spent[thread] = user + kernel - user_before - kernel_before
                    self._totals[THREAD + name] += spent[thread]
        self._busiest = max(spent, key=spent.__getitem__, default=None) if any(spent.values()) else self._busiest
        return self._totals

    def watch_busiest(self, seconds: int) -> None:
        """Looks at the thread that was busiest in the last second. If that one waits, the program does."""
        for _ in range(seconds * LOOKS_A_SECOND):
            began = time.monotonic()
            time.sleep(1 / LOOKS_A_SECOND)
            self._totals[self._state()] += time.monotonic() - began

    def _state(self) -> str:
        if not self._busiest:
            return "for_a_fault"
        try:
            state = (self._busiest / "stat").read_text().rpartition(")")[2].split()[0]
            place = (self._busiest / "wchan").read_text()
        except OSError:
            return "for_a_fault"
        if state == "D":
            return "for_the_disk"
        if state == "R" or place == "0":
            return "for_one_thread"
        return next((what for part, what in SLEEPS.items() if part in place), "for_other")
