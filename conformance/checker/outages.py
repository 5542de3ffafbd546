"""From the faults: when a relay surely had no new checkpoint, and when surely no two zones could store a bundle."""

from collections import defaultdict

from .history import NEVER, History

ZONES = ("north", "south", "west")
Period = tuple[int, int]

# A relay may keep its lease and store bundles under `cut_direct` and `throttle`, so those are no cause.
CAUSES = {"kill": "dead", "wipe": "dead", "rollback": "dead", "corrupt": "dead"}
CAUSES |= {"pause": "paused", "cut": "cut", "cut_authority": "no authority"}
CURES = {"start": {"dead"}, "resume": {"paused"}, "heal": {"cut", "no authority"}}


class Outages:
    def __init__(self, history: History) -> None:
        self._relays = {zone: [f"relay:{zone}:{i}" for i in range(history.relays_per_zone)] for zone in ZONES}
        self._troubles: dict[str, set[str]] = defaultdict(set)
        self.starts: dict[str, list[int]] = defaultdict(list)
        self.without_authority: dict[str, list[Period]] = defaultdict(list)
        self.without_two_zones: list[Period] = []
        for fault in history.events["fault"]:
            for node in self._nodes(fault["target"], fault["action"]):
                self._apply(fault["action"], node, fault["at"])
            self._review(fault["at"])

    def _nodes(self, target: str, action: str) -> list[str]:
        authorities = [f"authority:{zone}" for zone in ZONES]
        match target.split(":"):
            case ["all"]:
                return authorities + [relay for relays in self._relays.values() for relay in relays]
            case ["zone", zone]:
                return [f"authority:{zone}", *self._relays[zone]]
            case ["authority", "all"]:
                return authorities
            case ["authority", "leader"]:
                # The history does not say which node led, so a fault counts for none and a cure for all.
                return authorities if action in CURES else []
        return [target]

    def _apply(self, action: str, node: str, at: int) -> None:
        troubles = self._troubles[node]
        if action == "start" and "dead" in troubles:
            self.starts[node].append(at)
            troubles.discard("paused")
        troubles -= CURES.get(action, set())
        if action in CAUSES:
            troubles.add(CAUSES[action])

    def _review(self, at: int) -> None:
        no_quorum = sum(bool(self._troubles[f"authority:{zone}"]) for zone in ZONES) >= 2
        zones_up = 0
        for relays in self._relays.values():
            zones_up += any(not self._troubles[relay] - {"no authority"} for relay in relays)
            for relay in relays:
                extend(self.without_authority[relay], at, no_quorum or bool(self._troubles[relay] & CURES["heal"]))
        extend(self.without_two_zones, at, zones_up < 2)


def extend(periods: list[Period], at: int, holds: bool) -> None:
    is_open = bool(periods) and periods[-1][1] == NEVER
    if holds and not is_open:
        periods.append((at, NEVER))
    elif is_open and not holds:
        periods[-1] = (periods[-1][0], at)
