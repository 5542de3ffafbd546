"""The load that every scene has. Phones s* stay online, c* come and go, and t* are hostile and get revoked."""

import json
import random
from pathlib import Path

from network import SCRATCH, ZONES

MISSIONS = 120
SENDS_A_SECOND = 300


class Workload:
    def __init__(self, seconds: int) -> None:
        self.seconds = seconds
        self.devices: list[str] = []
        self.grants: set[tuple[str, str]] = set()
        self.backlog: list[dict[str, object]] = []
        self.events: list[tuple[int, dict[str, object]]] = []
        self.steady = [self.add(f"s{mission}-{index}", mission) for mission in range(MISSIONS) for index in range(4)]
        self._come_and_go([self.add(f"c{mission}", mission) for mission in range(MISSIONS)])
        self._talk()
        self._steal()

    def add(self, name: str, mission: int) -> str:
        """The mission's number decides the zone."""
        self.devices.append(f"{name},m{mission},{list(ZONES)[mission % len(ZONES)]}\n")
        return name

    def at(self, second: float, event: dict[str, object]) -> None:
        if second < self.seconds:
            self.events.append((int(second * 1000), event))

    def send(self, sender: str, recipient: str, length: int, count: int = 1) -> dict[str, object]:
        """Grants the edge, and returns the event."""
        self.grants.add((sender, recipient))
        return {"op": "send", "from": sender, "to": [recipient], "bytes": length, "count": count, "valid_s": 86_400}

    def _come_and_go(self, phones: list[str]) -> None:
        for phone in phones:
            offset = random.uniform(0, 20)
            for second in range(0, self.seconds, 20):
                self.at(offset + second, {"op": "online", "devices": [phone]})
                self.at(offset + second + 15, {"op": "offline", "devices": [phone]})

    def _talk(self) -> None:
        contacts = {}
        for index, phone in enumerate(self.steady):
            mission = [*self.steady[index - index % 4 :][:4], f"c{index // 4}"]
            contacts[phone] = [other for other in mission + random.sample(self.steady, 2) if other != phone]
        for index in range(self.seconds * SENDS_A_SECOND):
            phone = random.choice(self.steady)
            self.at(index / SENDS_A_SECOND, self.send(phone, random.choice(contacts[phone]), random.randint(64, 600)))

    def _steal(self) -> None:
        for number, second in enumerate(range(13, self.seconds - 6, 10)):
            phone, sender = self.add(f"t{number}", MISSIONS + number), random.choice(self.steady)
            for fifth in range(-25, 75):
                self.at(second + fifth / 5, self.send(sender, phone, 200))
            self.at(second - 4, {"op": "hostile", "devices": [phone], "mode": ["greedy", "stall"][number % 2]})
            for after, op in ((-4, "online"), (0, "revoke"), (30, "offline")):
                self.at(second + after, {"op": op, "devices": [phone]})

    def write(self) -> Path:
        settle = {"op": "settle", "timeout_s": 120}
        events = [
            {"op": "phase", "name": "fill", "timed": False},
            *(event | {"t": 0} for event in self.backlog),
            settle,
            {"op": "phase", "name": "connect"},
            *({"op": "online", "devices": [phone], "t": 4 * index} for index, phone in enumerate(self.steady)),
            settle,
            {"op": "phase", "name": "load"},
            *(event | {"t": at} for at, event in sorted(self.events, key=lambda it: it[0])),
            settle,
        ]
        folder = SCRATCH / "workload"
        folder.mkdir()
        for name, text in {
            "workload.json": json.dumps({"name": "zones", "seed": 1, "zones": list(ZONES), "relays_per_zone": 1}),
            "devices.csv": "device,mission,zone\n" + "".join(self.devices),
            "grants.csv": "from,to,valid_for\n" + "".join(f"{a},{b},30d\n" for a, b in sorted(self.grants)),
            "events.jsonl": "".join(json.dumps(event) + "\n" for event in events),
        }.items():
            (folder / name).write_text(text)
        return folder
