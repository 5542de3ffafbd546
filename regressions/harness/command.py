"""The programs under test, and what a command answers."""

import base64
import contextlib
import json
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Record = dict[str, Any]

CURRENT = Path(os.environ["POSTERN_BIN"], "postern")
ROOT = Path(__file__).parents[2]
MIB = 1 << 20


def released(version: str) -> Path:
    return Path(os.environ["POSTERN_RELEASES"], version, "postern").resolve()


class SetUpFailed(Exception):
    """The scene did not get as far as its check."""


def need(holds: object, reason: object) -> None:
    if not holds:
        raise SetUpFailed(reason)


def wait_for(holds: Callable[[], object], seconds: float, pause: float = 0.3) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(pause)
    return True


def sleep_until(moment: float) -> None:
    """`moment` is on the wall clock."""
    time.sleep(max(0, moment - time.time()))


def utc(moment: float, form: str = "%Y-%m-%dT%H:%M:%SZ") -> str:
    return time.strftime(form, time.gmtime(moment))


class Answer:
    def __init__(self, code: int, text: str, errors: str = "") -> None:
        self.code, self.text, self.errors = code, text, errors.strip()
        self.records: list[Record] = []
        for line in text.splitlines():
            # A scene may tear a line on purpose.
            with contextlib.suppress(ValueError):
                self.records += [json.loads(line)] if line.startswith("{") else []
        self.last = self.records[-1] if self.records else {}

    def of(self, event: str) -> list[Record]:
        return [record for record in self.records if record.get("event") == event]

    @property
    def bundles(self) -> list[Record]:
        return self.of("bundle")

    @property
    def texts(self) -> list[str]:
        return [base64.b64decode(bundle["payload_base64"]).decode(errors="replace") for bundle in self.bundles]

    def __repr__(self) -> str:
        return f"exit {self.code}: {self.text.strip()[-900:]} {self.errors[-600:]}"
