"""The record, and the two ways to ask the product: a command and an HTTP call."""

import http.client
import json
import os
import subprocess
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

Line = dict[str, Any]

POSTERN = Path(os.environ["POSTERN_BIN"], "postern")
TOKEN = "the-token-of-this-trial"
# In the fleet's history format, with more kinds of line.
record: list[Line] = []


def now() -> int:
    return time.time_ns() // 1000


def note(ev: str, fields: Line | None = None, **more: Any) -> None:
    record.append({"ev": ev, "at": now(), **(fields or {}), **more})


def parsed(text: str) -> list[Line]:
    lines = []
    for line in text.splitlines():
        # A kill can tear the last one.
        with suppress(ValueError):
            lines.append(json.loads(line))
    return lines


def spawn(log: str, *words: object) -> subprocess.Popen[bytes]:
    with Path(log).open("a") as out:
        return subprocess.Popen([POSTERN, *map(str, words)], stdout=out, stderr=out, start_new_session=True)


def run(*words: object, kill_after: float = 600) -> tuple[int, list[Line]]:
    """Its output goes to a file, so `recv` erases only what is synced there."""
    log = Path(f"output-{os.urandom(8).hex()}")
    process = spawn(str(log), "--json", *words)
    with suppress(subprocess.TimeoutExpired):
        process.wait(kill_after)
    process.kill()
    answer = process.wait(), parsed(log.read_text())
    log.unlink()
    return answer


def must(*words: object) -> Line:
    code, lines = run(*words)
    if code:
        raise RuntimeError(f"{words} exited with {code}: {lines}")
    return lines[-1] if lines else {}


def insist(*words: object) -> Line:
    """Repeats a command while it exits with 3, as the manual says."""
    while (answer := run(*words))[0] == 3:
        time.sleep(0.2)
    if answer[0]:
        raise RuntimeError(f"{words} exited with {answer[0]}: {answer[1]}")
    return answer[1][-1] if answer[1] else {}


def call(port: int, path: str, body: Line | bytes | None = None, key: str = "", token: str = TOKEN) -> tuple[int, Any]:
    """Raises OSError if no whole answer comes."""
    headers = {"Authorization": f"Bearer {token}"} | ({"Idempotency-Key": key} if key else {})
    content = json.dumps(body) if isinstance(body, dict) else body
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=90)) as link:
        try:
            link.request("GET" if body is None else "POST", path, content, headers)
            answer = link.getresponse()
            data = answer.read()
        except http.client.HTTPException as error:
            raise ConnectionError from error
    return answer.status, json.loads(data) if "json" in answer.getheader("Content-Type", "") else data
