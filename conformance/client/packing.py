"""The short forms in which parcels come on one link."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from io import BytesIO
from typing import NamedTuple

import device_pb2 as pb

from .formats import Envelope, Header, Invalid, Position, sha256

EDGE, FOLLOWS_NONE, BODY_HASH, NO_BODY, SHRUNK, CANCELLED, NOT_MEMBER = (1 << bit for bit in (0, 6, 12, 13, 19, 20, 21))
SLOTS_MAX = 1024
DIFFERENCE = 0

# Every field as a number. One that was never set is zero.
Values = defaultdict[str, int]


class Field(NamedTuple):
    bit: int
    name: str
    width: int
    expected: int


def fields(it: Values, last: Values, follows_none: bool) -> Iterator[Field]:
    """In their order on the wire. Each must be in `it` before the next is asked for."""
    yield Field(14, "start", 4, last["start"])
    yield Field(4, "run", 8, last["run"])
    is_same_run = it["run"] == last["run"]
    yield Field(7, "seq", DIFFERENCE, last["seq"] + 1)
    yield Field(8, "first", DIFFERENCE, last["first"] if is_same_run else it["seq"])
    yield Field(9, "parent", 8, 0 if it["first"] == 1 else last["parent" if is_same_run else "run"])
    yield Field(1, "queued_after", DIFFERENCE, last["queued_after"])
    yield Field(2, "expires_at", DIFFERENCE, last["expires_at"] + it["queued_after"] - last["queued_after"])
    yield Field(10, "horizon", DIFFERENCE, max(last["horizon"], last["expires_at"]))
    yield Field(3, "length", DIFFERENCE, last["length"])
    yield Field(11, "follows", 8, 0 if follows_none else last["lineage"])
    yield Field(15, "flags", 1, last["flags"])
    yield Field(16, "mission", 8, last["mission"])
    yield Field(5, "opening", 96, last["opening"])
    yield Field(17, "key_id", 4, last["key_id"])
    yield Field(18, "turn", DIFFERENCE, last["turn"])


def take(data: BytesIO, count: int) -> bytes:
    if len(taken := data.read(count)) < count:
        raise Invalid("a packed parcel is cut short")
    return taken


def take_varint(data: BytesIO) -> int:
    (byte,) = take(data, 1)
    return byte if byte < 0x80 else byte - 0x80 + (take_varint(data) << 7)


def varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + varint(number >> 7)


@dataclass
class Unpacker:
    _slots: dict[int, Values] = field(default_factory=dict)
    _current: int = 0

    def unpack(self, frame: bytes) -> Iterator[pb.Parcel]:
        data = BytesIO(frame)
        while data.tell() < len(frame):
            yield self._next(data)

    def _next(self, data: BytesIO) -> pb.Parcel:
        mask, it = take_varint(data), Values(int)
        slot = take_varint(data) if mask & EDGE else self._current
        if slot not in self._slots and (slot or not mask & EDGE):
            raise Invalid("a packed parcel that follows none")
        last = self._slots.get(slot or self._current, Values(int))
        it["grant"] = last["grant"] if slot else int.from_bytes(take(data, 16))
        for bit, name, width, expected in fields(it, last, bool(mask & FOLLOWS_NONE)):
            if not mask >> bit & 1:
                it[name] = expected
            elif width:
                it[name] = int.from_bytes(take(data, width))
            else:
                zigzag = take_varint(data)
                it[name] = (expected + (zigzag >> 1 ^ -(zigzag & 1))) % 2**64
        body_hash = take(data, 32) if mask & BODY_HASH else b""
        tag, tail = take(data, 16), take(data, 16 if mask & SHRUNK else 32)
        body = take(data, 0 if mask & NO_BODY else it["length"])

        position = Position(it["run"], it["seq"], it["first"], it["parent"])
        encoded = it["start"].to_bytes(4) + it["grant"].to_bytes(16) + position.encode()
        encoded += it["expires_at"].to_bytes(6) + it["horizon"].to_bytes(6) + it["length"].to_bytes(4)
        encoded += (body_hash or sha256(body)) + it["queued_after"].to_bytes(6)
        encoded += it["follows"].to_bytes(8) + it["flags"].to_bytes(1) + it["mission"].to_bytes(8)
        header = Header.decode(encoded)
        opening = (it["opening"].to_bytes(96) + it["key_id"].to_bytes(4))[: header.opening_bytes]

        it["lineage"] = int.from_bytes(header.lineage)
        self._current = slot or min(len(self._slots) + 1, SLOTS_MAX)
        self._slots[self._current] = it
        return pb.Parcel(
            envelope=Envelope(header, opening, tag, tail).encode(),
            body=body,
            turn=it["turn"],
            cancelled=bool(mask & CANCELLED),
            not_member=bool(mask & NOT_MEMBER),
        )


def pack(envelope: Envelope, body: bytes, earlier: Envelope | None) -> bytes:
    """For the test vectors: a whole bundle of version 3, on a link that has no other edge."""
    it, last = values(envelope), values(earlier) if earlier else Values(int)
    mask, own = (0, b"") if earlier else (EDGE, b"\0" + envelope.header.grant)
    for bit, name, width, expected in fields(it, last, follows_none=False):
        if difference := it[name] - expected:
            mask |= 1 << bit
            own += it[name].to_bytes(width) if width else varint(difference << 1 ^ difference >> 63)
    return varint(mask) + own + envelope.tag + envelope.tail + body


def values(envelope: Envelope) -> Values:
    header, encoded = envelope.header, envelope.header.encode()
    numbers = {"queued_after": header.queued_after, "expires_at": header.expires_at, "horizon": header.horizon}
    parts = {"start": encoded[:4], "follows": header.follows, "lineage": header.lineage, "mission": header.mission}
    parts |= {"flags": encoded[110:111], "opening": envelope.opening[:96], "key_id": envelope.opening[96:]}
    numbers |= {name: int.from_bytes(part) for name, part in parts.items()}
    return Values(int, numbers | header.position._asdict(), length=header.body_length)
