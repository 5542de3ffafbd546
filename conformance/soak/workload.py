"""Draws a workload for `postern-fleet run`: busy devices, and storms of faults that stay within the fault model."""

import json
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

from checker.outages import ZONES

MISSIONS, MISSION_SIZE = 6, 6
DESK = "desk"
SENDS_A_SECOND = 60
DAY_MS = 86_400_000
# Long enough for every lease to run out, and to catch a relay that goes on releasing.
PAST_A_LEASE_MS = 12_500
CURES = {"pause": "resume", "cut": "heal", "cut_authority": "heal", "cut_direct": "heal"}


class Workload:
    """One phase a storm. A storm loses disks in one zone at most, and ends by awaiting repair."""

    def __init__(self, seed: int, relays_per_zone: int) -> None:
        self.seed, self.relays_per_zone, self.random = seed, relays_per_zone, random.Random(seed)
        self.missions = [[f"m{m}-{i}" for i in range(MISSION_SIZE)] for m in range(MISSIONS)]
        self.honest = [name for mission in self.missions for name in mission]
        self.peers = {name: [each for each in team if each != name] for team in self.missions for name in team}
        for name, peers in self.peers.items():
            peers += self.random.sample([each for each in self.honest if each != name and each not in peers], 2)
        self.edges = [(name, peer) for name, peers in self.peers.items() for peer in peers]
        self.brief = {edge: self.random.randint(8, 40) for edge in self.random.sample(self.edges, 20)}
        self.lines: list[dict[str, Any]] = [{"op": "phase", "name": "fill", "timed": False}]
        self.lines += [{"t": 0, **self._draw_send()} for _ in range(200)]
        self._phase: list[dict[str, Any]] = []

    def at(self, t: float, op: str, **fields: Any) -> None:
        self._phase.append({"op": op, "t": int(t), **fields})

    def fault(self, t: float, action: str, *targets: str, **fields: Any) -> None:
        for target in targets:
            self.at(t, "fault", action=action, target=target, **fields)

    def outage(self, start: float, length: float, action: str, *targets: str) -> None:
        self.fault(start, action, *targets)
        self.fault(start + length, CURES.get(action, "start"), *targets)

    def relays(self, zone: str) -> list[str]:
        return [f"relay:{zone}:{i}" for i in range(self.relays_per_zone)]

    def add_storm(self, storm: "Storm") -> None:
        self._phase = []
        self.at(0, "online", devices=[*self.honest, DESK])
        storm(self, self.random.sample(ZONES, 3))
        length = max(event["t"] for event in self._phase) + 1500
        for _ in range(length * SENDS_A_SECOND // 1000):
            self._phase.append({"t": self.random.randrange(length), **self._draw_send()})
        self._trouble_devices(length)
        self._change_grants(length)
        self.lines.append({"op": "phase", "name": f"{len(self.lines)}-{storm.__name__}"})
        self.lines += sorted(self._phase, key=lambda event: event["t"])
        self.lines += [{"op": op, "t": length, "timeout_s": 120} for op in ("await_repair", "settle")]

    def _draw_send(self) -> dict[str, Any]:
        draw = self.random
        sender = draw.choice(self.honest)
        size = draw.choices([64, 900, 16384, 16385, 70_000, 600_000], [600, 350, 20, 20, 9, 1])[0]
        return {
            "op": "send",
            "from": sender,
            "to": draw.sample(self.peers[sender], draw.choice([1, 1, 1, 2, 7])),
            "bytes": size,
            "valid_s": draw.choices([1, 3, 8, 20, 3600], [1, 2, 2, 2, 18])[0],
            "count": draw.choice([1, 1, 1, 1, 12]) if size < 1000 else 1,
            "lane": draw.choice(["normal", "bulk"]) if size > 16385 else draw.choices(["normal", "urgent"], [19, 1])[0],
        }

    def _trouble_devices(self, length: int) -> None:
        draw = self.random
        chosen = draw.sample(self.honest, 21)
        for name in chosen[:12]:
            times = sorted(draw.sample(range(1, length), 6))
            for leave, back in zip(times[::2], times[1::2], strict=True):
                self.at(leave, "offline", devices=[name], abrupt=draw.random() < 0.5)
                self.at(back, "online", devices=[name])
        for name in chosen[12:17]:
            saved, hit, back = sorted(draw.sample(range(1, length), 3))
            self.fault(saved, "snapshot", f"device:{name}")
            self.fault(saved, "skew", f"device:{name}", ms=draw.choice([0, DAY_MS, -DAY_MS]))
            self.outage(hit, back - hit, draw.choice(["kill", "rollback"]), f"device:{name}")
            self.at(back, "online", devices=[name])
        start, stop = sorted(draw.sample(range(1, length), 2))
        self.at(start, "link", devices=chosen[17:19], kbit_s=draw.choice([500, 4000]), rtt_ms=draw.choice([40, 300]))
        self.at(stop, "link", devices=chosen[17:19])
        if len(self.honest) <= 24:
            return
        for name, mode in zip(chosen[19:], ["greedy", "stall"], strict=True):
            stolen, revoked = sorted(draw.sample(range(1, length), 2))
            self.at(stolen, "hostile", devices=[name], mode=mode)
            self.at(revoked, "revoke", devices=[name])
            self.at(max(revoked - 20, 1), "alert", **{"from": DESK}, audience="all", bytes=900, valid_s=3600)
            self.honest.remove(name)

    def _change_grants(self, length: int) -> None:
        living = [edge for edge in self.edges if set(edge) <= set(self.honest)]
        for edge in self.random.sample(living, 4):
            revoked, granted = sorted(self.random.sample(range(1, length), 2))
            self.at(revoked, "revoke", edges=[edge])
            self.at(granted, "grant", edges=[edge], valid_s=3600)
        for edge in self.random.sample(living, 4) + [edge for edge in living if edge in self.brief][::3]:
            self.at(self.random.randrange(length), "grant", edges=[edge], valid_s=self.random.choice([4, 10]))

    def write(self, folder: Path) -> None:
        folder.mkdir(parents=True)
        layout = {"name": "storms", "seed": self.seed, "zones": ZONES, "relays_per_zone": self.relays_per_zone}
        devices = [f"{name},m{m},{self.random.choice(ZONES)}" for m, team in enumerate(self.missions) for name in team]
        grants = [f"{edge[0]},{edge[1]},{self.brief.get(edge, 86400)}s" for edge in self.edges]
        for name, lines in {
            "workload.json": [json.dumps(layout)],
            "devices.csv": ["device,mission,zone", *devices, f"{DESK},staff,{ZONES[0]}"],
            "grants.csv": ["from,to,valid_for", *grants],
            "events.jsonl": list(map(json.dumps, self.lines)),
        }.items():
            (folder / name).write_text("\n".join(lines) + "\n")


Storm = Callable[[Workload, list[str]], None]
