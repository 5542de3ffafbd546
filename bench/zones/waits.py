"""Reads the waits from a history. Each counts from when its send was due, and is infinite if nothing came."""

import json
from collections import defaultdict
from itertools import pairwise
from math import inf

from network import HISTORY

ROW_SECONDS = 10


def spread(waits: list[float]) -> str:
    waits = sorted(waits)
    return " ".join(f"{waits[int((len(waits) - 1) * share)]:6.2f}" for share in (0.5, 0.99, 1))


def report(began: float) -> None:
    times: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for file in HISTORY.glob("*.jsonl"):
        for event in map(json.loads, file.read_text().splitlines()):
            if event["ev"] == "sent":
                kind = {"ss": "small", "uf": "large"}.get(event["from"][0] + event["to"][0][0], "other")
                times[kind][event["id"]] = event["due_at"] / 1e6 - began
                times["sent"][event["id"]] = event["at"] / 1e6 - began
            elif event["ev"] in ("accepted", "delivered"):
                times[event["ev"]][event["id"]] = event["at"] / 1e6 - began
            elif event["ev"] in ("revoke_asked", "revoke_committed"):
                times[event["ev"]][str(event["devices"])] = event["at"] / 1e6 - began

    def waits(starts: dict[str, float], end: str) -> list[float]:
        return [times[end].get(key, inf) - at for key, at in starts.items()]

    rows: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for key, at in sorted(times["small"].items(), key=lambda it: it[1]):
        rows[f"{int(max(0, at) // ROW_SECONDS * ROW_SECONDS)} s"][key] = at
    print("small bundles | accepted: p50, p99, max | delivered            | of that, the driver was late")
    for name, sends in (rows | {"all": times["small"]}).items():
        print(f"{name:>13} |   ", " | ".join(spread(waits(sends, end)) for end in ("accepted", "delivered", "sent")))
    deliveries = sorted(at for key, at in times["delivered"].items() if key in times["small"])
    print(f"longest time without a delivery: {max(b - a for a, b in pairwise(deliveries)):.2f} s")
    print(f"revocations committed: {spread(waits(times['revoke_asked'], 'revoke_committed'))}")
    if times["large"]:
        print(f"large bundles accepted: {spread(waits(times['large'], 'accepted'))}")
