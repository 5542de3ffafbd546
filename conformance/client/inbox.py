"""Receiving: the judge of order, duplicates and expiry, and the signer of receipts."""

from dataclasses import dataclass, field
from typing import NamedTuple

import device_pb2 as pb
from cryptography.exceptions import InvalidTag
from signed_pb2 import STANDING_GOOD

from .files import Downloads, split
from .formats import (
    CHUNK_BYTES,
    EXPIRED,
    NOT_MEMBER,
    SKIPS_MAX,
    UNKNOWN,
    UNOPENABLE,
    Envelope,
    Header,
    Invalid,
    Position,
    Receipt,
    Skip,
    open_body,
    sha256,
)
from .identity import Identity
from .recorder import Recorder
from .sealing import ForAnotherKey, unwrap

RECEIPT_VALIDITY_MAX_MS = (30 * 24 + 25) * 3_600_000


class Bundle(NamedTuple):
    id: str
    sender: str
    payload: bytes


class Arrival(NamedTuple):
    """An authentic parcel."""

    header: Header
    key: bytes | None
    turn: int

    @property
    def rank(self) -> tuple[int, ...]:
        position = self.header.position
        return self.turn, position.first, position.run, position.seq


@dataclass
class Edge:
    sender: str
    tips: dict[int, Position] = field(default_factory=dict)
    skips: dict[int, list[Skip]] = field(default_factory=dict)
    # The latest parcel of each run that awaits a receipt.
    to_acknowledge: dict[int, Header] = field(default_factory=dict)
    # The first parcel of each run that was dropped since the last Rewind.
    dropped: dict[int, Arrival] = field(default_factory=dict)
    # Runs among them that only wait for another branch, that had a gap before that Rewind, and whose gap outlasted one.
    held: set[int] = field(default_factory=set)
    rewound: set[int] = field(default_factory=set)
    outlasted: set[int] = field(default_factory=set)
    # How far the expired prefixes go that the application has heard of. Their runs may be unknown.
    prefix_seq: int = 0
    prefix_horizon: int = 0
    # How many bundles have been delivered or counted, on all branches.
    told: int = 0
    # Runs that are known only as the parent of another, and how far they went.
    parents: dict[int, int] = field(default_factory=dict)
    # The lineage of each run's tip.
    lineages: dict[int, bytes] = field(default_factory=dict)
    # Lines of parcels that were not authentic, by the run and seq of their last.
    unproven: dict[tuple[int, int], list[Header]] = field(default_factory=dict)
    download: tuple[Arrival, list[bytes]] | None = None

    def reached(self, run: int) -> int:
        return max(self.tips[run].seq if run in self.tips else 0, self.parents.get(run, 0))

    def latest_ancestor(self, position: Position) -> int:
        """Exact if its own run or its parent is on record. Otherwise it may be a sibling's."""
        highest = max((tip.seq for tip in self.tips.values()), default=0)
        return self.reached(position.run) or min(self.reached(position.parent) or highest, position.first - 1)

    def had_notice(self, seq: int, expired_by: int) -> bool:
        return seq <= self.prefix_seq and expired_by <= self.prefix_horizon

    def count(self, seq: int, passed: int) -> dict[str, int]:
        """A line holds no bundle twice, so what goes beyond all that was told is new."""
        least = min(passed, max(seq - self.told, 0))
        self.told += least
        return {"count": least} if least == passed else {"count": least, "at_least": True}

    def skips_of(self, position: Position) -> list[Skip]:
        if position.run not in self.skips:
            known = self.latest_ancestor(position)
            inherited = self.skips.get(position.parent, [Skip(1, known, UNKNOWN)])
            cut = (Skip(skip.start, min(skip.end, known), skip.reason) for skip in inherited)
            self.skips[position.run] = [skip for skip in cut if skip.start <= skip.end]
        return self.skips[position.run]

    def add_skip(self, position: Position, skip: Skip) -> None:
        skips = self.skips_of(position)
        skips.append(skip)
        if len(skips) > SKIPS_MAX:
            skips[:2] = [Skip(skips[0].start, skips[1].end, UNKNOWN)]

    def take(self, position: Position) -> None:
        self.skips_of(position)
        self.tips[position.run] = position
        if (dropped := self.dropped.get(position.run)) and dropped.header.position.seq <= position.seq:
            del self.dropped[position.run]
            for runs in (self.held, self.rewound, self.outlasted):
                runs.discard(position.run)

    def take_header(self, header: Header) -> None:
        position = header.position
        if position.seq > position.first and self.lineages.get(position.run) not in (None, b"", header.follows):
            self.skips[position.run] = [Skip(1, position.seq - 1, UNKNOWN)]
        self.take(position)
        self.lineages[position.run], self.to_acknowledge[position.run] = header.lineage, header

    def drop(self, arrival: Arrival) -> None:
        self.dropped.setdefault(arrival.header.position.run, arrival)

    def holds_up(self, arrival: Arrival) -> bool:
        others = self.dropped.keys() - self.outlasted - {arrival.header.position.run}
        return bool(arrival.turn) and any(self.dropped[run].rank < arrival.rank for run in others)

    def needs_rewind(self, has_rewound: bool) -> bool:
        """Asked at each caught-up verdict."""
        gaps = self.dropped.keys() - self.held
        needed = bool(self.held or (gaps and not has_rewound))
        self.outlasted = gaps & self.rewound if has_rewound else set()
        self.rewound, self.dropped, self.held = gaps, {}, set()
        return needed


class Inbox:
    def __init__(self, identity: Identity, recorder: Recorder) -> None:
        self.identity, self.recorder = identity, recorder
        self.bundles: list[Bundle] = []
        self.files = Downloads(identity, recorder)
        self.serial = 0
        self.edges: dict[bytes, Edge] = {}
        self.ahead_of_directory: set[bytes] = set()
        # By sender and id: whether a notice named it as expired.
        self._had: dict[tuple[str, bytes], bool] = {}

    def take_parcel(self, parcel: pb.Parcel) -> None:
        me, envelope = self.identity, Envelope.decode(parcel.envelope)
        header, position = envelope.header, envelope.header.position
        if header.file:
            self.files.take_parcel(envelope, parcel.body)
            return
        grant = me.grants.get(header.grant)
        if not grant or not me.cards[grant.sender].signing_key:
            self.ahead_of_directory.add(header.grant)
            return
        if grant.standing != STANDING_GOOD or grant.recipient != me.id:
            return
        edge = self.edges.setdefault(header.grant, Edge(me.name_of(grant.sender)))
        unproven = edge.unproven.pop((position.previous_run, position.seq - 1), [])
        try:
            key = unwrap(me.network, me.cards[grant.sender].signing_key, me.sealing_key, envelope)
        except ForAnotherKey:
            key = None
        except Invalid:
            if unproven or edge.reached(position.previous_run) >= position.seq - 1:
                edge.unproven[position.run, position.seq] = [*unproven, header]
            return
        for earlier in unproven:
            if edge.reached(earlier.position.run) < earlier.position.seq:
                self._skip(edge, earlier, UNOPENABLE)
        arrival, edge.download = Arrival(header, key, parcel.turn), None
        if edge.reached(position.run) >= position.seq:
            edge.to_acknowledge[position.run] = header
            return
        lacks_predecessor = edge.reached(position.previous_run) < position.seq - 1
        if lacks_predecessor and header.horizon >= me.clock.for_expiry():
            edge.drop(arrival)
            return
        if edge.holds_up(arrival):
            edge.drop(arrival)
            edge.held.add(position.run)
            return
        if lacks_predecessor:
            self._skip_ancestors(edge, header)
        if envelope.is_shrunk:
            self._skip(edge, header, NOT_MEMBER if parcel.not_member and header.mission else EXPIRED)
        elif header.body_length > CHUNK_BYTES:
            edge.download = arrival, []
        else:
            self._open(edge, arrival, parcel.body)

    def take_download(self, download: pb.Download) -> None:
        self.files.take_download(download)
        edge = self.edges.get(download.grant)
        if not edge or not edge.download:
            return
        arrival, chunks = edge.download
        if (download.bundle, download.index) != (arrival.header.bundle, len(chunks)):
            return
        chunks.append(download.data)
        if len(chunks) * CHUNK_BYTES >= arrival.header.body_length:
            edge.download = None
            self._open(edge, arrival, b"".join(chunks))

    def _open(self, edge: Edge, arrival: Arrival, body: bytes) -> None:
        me, header = self.identity, arrival.header
        if header.expires_at < me.clock.for_expiry():
            self._skip(edge, header, EXPIRED)
            return
        if sha256(body) != header.body_hash:
            edge.drop(arrival)
            return
        try:
            payload, files = split(arrival.key or b"", open_body(arrival.key or b"", body, header.version))
        except (InvalidTag, ValueError):
            self._skip(edge, header, UNOPENABLE)
            return
        if self._had.get((edge.sender, header.bundle)):
            self._skip(edge, header, EXPIRED)
            return
        edge.take_header(header)
        if (edge.sender, header.bundle) not in self._had:
            self._had[edge.sender, header.bundle] = False
            edge.told += 1
            self.files.expect(header, files)
            self.bundles.append(Bundle(header.bundle.hex(), edge.sender, payload))
            self._tell("delivered", edge, id=header.bundle.hex(), digest=sha256(payload).hex(), urgent=header.is_urgent)

    def _skip_ancestors(self, edge: Edge, header: Header) -> None:
        position, last = header.position, header.position.seq - 1
        had = edge.latest_ancestor(position)
        known = edge.reached(position.run) or min(edge.reached(position.parent), position.first - 1)
        edge.skips_of(position)
        # Another copy of the sender may have had these delivered on its branch.
        doubted = min(last, max((tip.seq for tip in edge.tips.values()), default=0))
        for skip in (Skip(had + 1, doubted, UNKNOWN), Skip(max(had, doubted) + 1, last, EXPIRED)):
            if skip.start <= skip.end:
                edge.add_skip(position, skip)
        if edge.reached(position.parent) < position.first - 1:
            edge.parents[position.parent] = position.first - 1
            edge.skips[position.parent] = list(edge.skips[position.run])
        if position.seq > position.first:
            edge.take(Position(position.run, last, position.first, position.parent))
            edge.lineages[position.run] = header.follows if header.lineage else b""
        count = edge.count(last, last - known)
        if edge.had_notice(last, header.horizon):
            if not count["count"]:
                return
        elif not known and position.first > 2:
            count["at_least"] = True
            edge.prefix_seq = max(edge.prefix_seq, position.first - 2)
            edge.prefix_horizon = max(edge.prefix_horizon, header.horizon)
        self._tell("skipped", edge, reason="expired", **count)

    def _skip(self, edge: Edge, header: Header, reason: int) -> None:
        position = header.position
        edge.take_header(header)
        edge.add_skip(position, Skip(position.seq, position.seq, reason))
        if (edge.sender, header.bundle) in self._had:
            return
        count, latest = edge.count(position.seq, 1), max(header.horizon, header.expires_at)
        if count["count"] or reason != EXPIRED or not edge.had_notice(position.seq, latest):
            if reason == EXPIRED:
                self._had[edge.sender, header.bundle] = True
            why = {EXPIRED: "expired", UNOPENABLE: "unopenable", NOT_MEMBER: "not_member"}[reason]
            self._tell("skipped", edge, reason=why, ids=[header.bundle.hex()], **count)

    def _tell(self, ev: str, edge: Edge, **fields: object) -> None:
        self.recorder.note(ev, {"from": edge.sender, **fields}, device=self.identity.name_of(self.identity.id))

    def take_gaps(self, has_rewound: bool) -> list[bytes]:
        """The edges that need a Rewind."""
        grants = self.ahead_of_directory | {key for key, edge in self.edges.items() if edge.needs_rewind(has_rewound)}
        self.ahead_of_directory = set()
        return sorted(grants)

    def sign_receipts(self) -> list[bytes]:
        receipts, self.files.receipts = self.files.receipts, []
        longest = self.identity.clock.for_expiry() + RECEIPT_VALIDITY_MAX_MS
        for grant, edge in self.edges.items():
            for run, header in edge.to_acknowledge.items():
                self.serial += 1
                tip = header.position._replace(seq=edge.reached(run))
                expires_at = min(max(header.expires_at, header.horizon), longest) if tip == header.position else longest
                skips = (Skip(start, min(end, tip.seq), why) for start, end, why in edge.skips[run] if start <= tip.seq)
                receipt = Receipt(grant, tip, self.serial, expires_at, tuple(skips), edge.lineages.get(run, b""))
                receipts.append(receipt.sign(self.identity.network, self.identity.signing_key))
            edge.to_acknowledge.clear()
        return receipts
