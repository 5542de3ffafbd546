"""The load: 600 phones of the stand-in fleet, whose thieves show what is on the wire."""

import json
import subprocess
import time
from pathlib import Path
from random import Random

from .common import POSTERN, Line
from .nodes import ZONES

MARKER = b"~fleet-plain~"
RATE = 800


def start(dice: Random, seconds: int, alerts: bool) -> subprocess.Popen[bytes]:
    """Returns once the load has begun. With `alerts`, orders to the whole fleet race the revocations."""
    phones = [f"load{n}" for n in range(600)]
    thieves = [f"thief{n}" for n in range(seconds // 3 - 7)]
    peers = {name: [phones[(n + step) % 600] for step in (1, 2, 3)] for n, name in enumerate(phones)}
    events: list[Line] = [{"op": "online", "t": 0, "devices": phones}]

    def add(op: str, second: float, fields: Line) -> None:
        events.append({"op": op, "t": int(second * 1000), **fields})

    def send(second: float, sender: str, to: list[str], lane: str) -> None:
        size = dice.choice([40_000, 1_200_000] if lane == "bulk" else [64, 200, 200, 1500])
        valid = dice.choice([8, 20, *[86400] * 8])
        add("send", second, {"from": sender, "to": to, "bytes": size, "valid_s": valid, "lane": lane})

    for n, sender in enumerate(dice.choices(phones, [1 / rank for rank in range(5, 605)], k=RATE * seconds)):
        (lane,) = dice.choices(["normal", "urgent", "bulk"], [950, 49, 1])
        send(2 + n / RATE, sender, dice.sample(peers[sender], dice.choice([1, 1, 1, 2])), lane)
    for second in range(5, seconds - 20, 20):
        for phone in dice.sample(phones[1:], 150):
            add("offline", left := second + dice.uniform(0, 10), {"devices": [phone]})
            add("online", left + dice.uniform(1, 9), {"devices": [phone]})
    for n, thief in enumerate(thieves):
        stolen = 12 + 3 * n
        for step in range(110):
            send(stolen - 8 + step / 5, phones[n], [thief], "bulk" if step % 35 == 4 else "urgent")
        add("hostile", stolen - 3, {"devices": [thief], "mode": dice.choice(["greedy", "greedy", "stall"])})
        add("online", stolen - 2, {"devices": [thief]})
        add("revoke", stolen, {"devices": [thief]} if n % 3 else {"edges": [[phones[n], thief]]})
        add("offline", min(stolen + 40, seconds), {"devices": [thief]})
        if alerts and n % 3 == 1:
            add("alert", stolen - 0.05, {"from": "load0", "audience": "all", "bytes": 500, "valid_s": 86400})

    folder = Path("workload")
    folder.mkdir()
    edges = [*((name, peer) for name in phones for peer in peers[name]), *zip(phones, thieves, strict=False)]
    devices = (f"{name},crowd{n // 20},{dice.choice(ZONES)}" for n, name in enumerate(phones + thieves))
    events = [{"op": "phase", "name": "load"}, *sorted(events, key=lambda event: event["t"])]
    for name, lines in {
        "workload.json": [json.dumps({"name": "trial", "seed": 1, "zones": ZONES, "relays_per_zone": 2})],
        "devices.csv": ["device,mission,zone", *devices],
        "grants.csv": ["from,to,valid_for", *(f"{sender},{to},30d" for sender, to in edges)],
        "events.jsonl": [json.dumps(event) for event in events],
    }.items():
        (folder / name).write_text("\n".join(lines) + "\n")
    with Path("fleet.log").open("w") as log:
        options = ["--out", "fleet", "--admin", "net/admin.toml", "--threads", "2", "--final-timeout", "6m"]
        fleet = subprocess.Popen([POSTERN.with_name("postern-fleet"), "run", folder, *options], stdout=log, stderr=log)
    while "phase load" not in Path("fleet.log").read_text() and fleet.poll() is None:
        time.sleep(0.2)
    return fleet
