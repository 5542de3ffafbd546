"""Reads a history, and works out from it who was allowed what, and when. Times are Unix microseconds."""

import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]
Edge = tuple[str, str]

SECOND = 1_000_000
NEVER = 1 << 62
LEASE = 10 * SECOND
# Devices know the time only within bounds.
CLOCK_MARGIN = 2 * SECOND
# A relay also leaves itself time to fence, and takes a bundle or a grant for over that much sooner (docs/promises.md).
EXPIRY_MARGIN = 4 * SECOND


def read_events(folder: Path) -> Iterator[Event]:
    for path in sorted(folder.rglob("*")):
        if path.suffix in (".jsonl", ".extra"):
            with path.open() as lines:
                yield from map(json.loads, lines)


@dataclass
class Request:
    """Of an operator. It may be in force from `asked`, and must be from `committed`."""

    asked: int
    committed: int = NEVER


class Grant(NamedTuple):
    asked: int
    answered: int
    expires: int


@dataclass
class Copy:
    """One bundle, for one recipient."""

    sent: Event
    to: str
    accepted: int = NEVER
    refused: int = NEVER
    in_doubt: bool = False
    # Its first handover or delivery.
    came: int = NEVER
    deliveries: list[int] = field(default_factory=list)
    # When its recipient had a notice in its place that one end's leaving accounts for.
    stopped: int = NEVER

    @property
    def edge(self) -> Edge:
        return self.sent["from"], self.to

    def __str__(self) -> str:
        return f"bundle {self.sent['id']} ({self.sent['from']} to {self.to}, sent at {self.sent['at']})"


class History:
    def __init__(self, events: Iterable[Event], relays_per_zone: int) -> None:
        self.relays_per_zone = relays_per_zone
        self.timeline = sorted(events, key=lambda event: event["at"])
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in self.timeline:
            self.events[event["ev"]].append(event)

        self.copies = {(sent["id"], to): Copy(sent, to) for sent in self.events["sent"] for to in sent["to"]}
        for answer in self.events["accepted"] + self.events["refused"]:
            for copy in filter(None, (self.copies.get((answer["id"], to)) for to in answer["to"])):
                setattr(copy, answer["ev"], min(getattr(copy, answer["ev"]), answer["at"]))
                copy.in_doubt |= answer.get("reason") == "in_doubt"
        for event in self.events["delivered"]:
            if delivered := self.copy_of(event):
                delivered.deliveries.append(event["at"])
        for event in self.events["handed"] + self.events["delivered"]:
            if found := self.copy_of(event):
                found.came = min(found.came, event["at"])

        self.grants: dict[Edge, list[Grant]] = defaultdict(list)
        # An alert's sender has been able to write to its audience from the start.
        for edge in {copy.edge for copy in self.copies.values() if "audience" in copy.sent}:
            self.grants[edge].append(Grant(1, 1, NEVER))
        for event in self.events["granted"]:
            for sender, recipient in event["edges"]:
                self.grants[sender, recipient].append(Grant(event["asked_at"], event["at"], event["expires_at"]))
        self.revocations, self.suspensions, self.resumptions = map(self._requests, ("revoke", "suspend", "resume"))
        self.missions = {event["id"]: event["mission"] for event in self.events["ordered"]}
        self.leavings, self.returns = map(self._requests, ("leave", "return"))
        for event in reversed(self.events["skipped"]):
            if event["reason"] == "not_member":
                # A recipient that was restored cannot always name the bundle.
                edge = event["from"], event["device"]
                missing = (copy for copy in self.copies.values() if copy.edge == edge and not copy.deliveries)
                for copy in self.named_in(event) if event.get("ids") else missing:
                    if copy.sent["at"] <= event["at"] and self.may_be_stopped(copy, event["at"]):
                        copy.stopped = event["at"]
        self.hostile = {name: event["at"] for event in reversed(self.events["hostile"]) for name in event["devices"]}
        self.rollbacks: dict[str, list[int]] = defaultdict(list)
        self.starts: dict[str, list[int]] = defaultdict(list)
        for event in self.events["fault"]:
            if event["action"] in ("rollback", "start") and event["target"].startswith("device:"):
                times = self.rollbacks if event["action"] == "rollback" else self.starts
                times[event["target"].removeprefix("device:")].append(event["at"])
        # For each rollback of a device: when the backup was taken, and when it was put back.
        self.restores: dict[str, list[tuple[int, int]]] = defaultdict(list)
        saved: dict[str, int] = defaultdict(int)
        for event in self.events["fault"]:
            target, at = event["target"], event["at"]
            if event["action"] == "snapshot":
                saved[target] = at
            elif event["action"] == "rollback" and target.startswith("device:"):
                self.restores[target.removeprefix("device:")].append((event.get("to", saved[target]), at))
        self.links: dict[str, list[Event]] = defaultdict(list)
        for event in self.events["link"]:
            for name in event["devices"]:
                self.links[name].append(event)
        self.moves: dict[str, list[Event]] = defaultdict(list)
        for event in self.events["online"] + self.events["offline"]:
            self.moves[event["device"]].append(event)
        self.last_sent = {event["from"]: event["at"] for event in self.events["sent"]}

    def _requests(self, verb: str) -> dict[str | Edge, list[Request]]:
        def subjects(event: Event) -> list[str | Edge]:
            if "mission" in event:
                return [(event["device"], event["mission"])]
            return [*event.get("devices", ()), *map(tuple, event.get("edges", ()))]

        requests: dict[str | Edge, list[Request]] = defaultdict(list)
        for event in self.events[f"{verb}_asked"]:
            for subject in subjects(event):
                requests[subject].append(Request(event["at"]))
        for event in self.events[f"{verb}_committed"]:
            for subject in subjects(event):
                if pending := next((each for each in requests[subject] if each.committed == NEVER), None):
                    pending.committed = event["at"]
        return requests

    def copy_of(self, event: Event) -> Copy | None:
        return self.copies.get((event.get("id", ""), event["device"]))

    def words(self) -> Iterator[tuple[Copy, Event]]:
        """All that senders heard of their bundles' ends. Some recorders write a `refused` line alone."""
        refused = (each | {"to": to, "state": each["reason"]} for each in self.events["refused"] for to in each["to"])
        for told in (*self.events["told"], *refused):
            if copy := self.copies.get((told["id"], told["to"])):
                yield copy, told

    def named_in(self, notice: Event) -> Iterator[Copy]:
        return filter(None, (self.copies.get((each, notice["device"])) for each in notice.get("ids", ())))

    def absences(self, copy: Copy) -> Iterator[tuple[Request, Request]]:
        """Each leaving of an order's mission by one of its ends, and the return."""
        for membership in ((end, self.missions.get(copy.sent["id"], "")) for end in copy.edge):
            for leaving in self.leavings.get(membership, ()):
                later = (each for each in self.returns[membership] if each.asked > leaving.asked)
                yield leaving, next(later, Request(NEVER))

    def may_be_stopped(self, copy: Copy, by: int) -> bool:
        """Whether a relay or the sender may have known of an absence between the order's sending and `by`."""
        return any(left.asked <= by and copy.sent["at"] <= back.committed + LEASE for left, back in self.absences(copy))

    def life(self, device: str, at: int) -> int:
        """How often the device had been restored from a backup."""
        return bisect_left(self.rollbacks[device], at)

    def forgot(self, device: str, at: int, by: int) -> bool:
        """Whether a restore had by then taken the device back to before that moment."""
        return any(saved <= at <= back <= by for saved, back in self.restores[device])

    def remembers(self, device: str, at: int, by: int) -> bool:
        """Whether its store then had what it did at that moment. A later backup can bring back what it forgot."""
        for saved, back in reversed(self.restores[device]):
            if at <= back <= by:
                by = saved
        return at <= by

    def numbers_used_twice(self, copies: list[Copy], by: int) -> int:
        """How far a least count on their edge can be short: by what a restored sender has placed anew, for each
        time that the recipient learns of it."""
        sender, device = copies[0].edge
        restores = self.restores[sender]
        forgotten = sum(
            any(saved < it.accepted and it.sent["at"] <= back <= by for saved, back in restores) for it in copies
        )
        return forgotten * (1 + self.life(device, by))

    def left_before(self, device: str, by: int) -> int:
        """Since when it had surely not been connected. A sender may connect with no line that says so."""
        moves = (each for each in self.moves[device] if each["at"] <= by)
        last = max(moves, key=lambda each: each["at"], default=None)
        if last is None or last["ev"] == "online" or device in self.hostile:
            return NEVER
        return int(max(last["at"], self.last_sent.get(device, 0)))

    def arrival(self, handed: Event) -> int:
        """When the bytes left the relay's host at the earliest: a slow link holds some 6 KB, and delays them."""
        link = next((each for each in reversed(self.links[handed["device"]]) if each["at"] <= handed["at"]), {})
        delay_ms = (link.get("rtt_ms") or 0) + (48_000 / link["kbit_s"] if link.get("kbit_s") else 0)
        return int(handed["at"] - delay_ms * 1000)

    def regranted(self, edge: Edge, revocation: Request) -> int:
        """The earliest that the edge may have been open again."""
        return min((grant.asked for grant in self.grants[edge] if grant.answered > revocation.asked), default=NEVER)

    def withheld_from(self, copy: Copy) -> int:
        """From when a revocation may have ended the copy, or its recipient may have stopped playing along."""
        times = [each.asked for device in copy.edge for each in self.revocations[device]]
        for revocation in self.revocations[copy.edge]:
            later = (grant.answered for grant in self.grants[copy.edge] if grant.asked > revocation.committed)
            if copy.sent["at"] < min(later, default=NEVER):
                times.append(revocation.asked)
        return min([*times, self.hostile.get(copy.to, NEVER)])

    def suspended(self, edge: Edge) -> Iterator[tuple[Request, Request]]:
        """Each suspension that touches the edge, and its lifting."""
        for subject in (*edge, edge):
            for suspension in self.suspensions[subject]:
                later = (each for each in self.resumptions[subject] if each.asked > suspension.asked)
                yield suspension, next(later, Request(NEVER))

    def is_surely_open(self, edge: Edge, start: int, end: int) -> bool:
        """Whether one grant was in date, and nothing suspended, for all of that time."""
        dead_until = max((each.committed for each in self.revocations[edge] if each.asked < end), default=0)
        alive = [grant for grant in self.grants[edge] if grant.asked > dead_until]
        # All but the first are renewals, which a relay on an older checkpoint may not know of.
        granted = any(
            grant.answered + (LEASE if renews else 0) <= start and end + EXPIRY_MARGIN < grant.expires
            for renews, grant in enumerate(alive)
        )
        return granted and not any(
            begun.asked < end and start < ended.committed for begun, ended in self.suspended(edge)
        )

    def is_releasable(self, copy: Copy, start: int, end: int) -> bool:
        in_date: bool = end + EXPIRY_MARGIN < copy.sent["expires_at"]
        is_due = end < min(self.withheld_from(copy), copy.stopped)
        return in_date and is_due and self.is_surely_open(copy.edge, start, end)


def without_files(history: History) -> History:
    files = {sent["id"] for sent in history.events["sent"] if sent.get("lane") == "bulk"}
    others = (each for each in history.timeline if each.get("lane") != "bulk" and each.get("id") not in files)
    return History(others, history.relays_per_zone) if files else history
