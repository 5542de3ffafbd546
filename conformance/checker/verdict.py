"""Runs every check on a history."""

from collections.abc import Iterable

from .history import Event, History, without_files
from .promises import CHECKS, NOT_OF_FILES

SHOWN_MAX = 3


class Verdict:
    def __init__(self, events: Iterable[Event], relays_per_zone: int) -> None:
        history = History(events, relays_per_zone)
        mail = without_files(history)
        findings = {name: list(check(mail if name in NOT_OF_FILES else history)) for name, check in CHECKS.items()}
        self.judged = {name: len(each) for name, each in findings.items()}
        self.broken = {name: list(filter(None, each)) for name, each in findings.items() if any(each)}

    def __str__(self) -> str:
        lines = ["cases judged: " + ", ".join(f"{name} {count}" for name, count in self.judged.items())]
        for name, complaints in self.broken.items():
            lines += [f"{name} BROKEN {len(complaints)} times", *(f"  {each}" for each in complaints[:SHOWN_MAX])]
        return "\n".join(lines)
