"""The byte layouts of bodies, envelopes and receipts."""

import hashlib
import hmac
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

REPEAT_ID_BYTES = 16
PIECE_BYTES, CHUNK_BYTES = 16384, 16400
SKIPS_MAX = 64
VERSION = 3
NO_LINEAGE = bytes(8)
CLOSELY_TIMED, FOR_MISSION, OF_FILE, MARKED = 1, 2, 4, 8
# In the byte of the sender's epoch.
URGENT = 0x80
UNKNOWN, EXPIRED, UNOPENABLE, NOT_MEMBER = range(4)
STRETCH_BUNDLES = 256


class Invalid(Exception):
    """A wrong layout or signature."""


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


@dataclass(frozen=True)
class Network:
    """Binds signatures and wrapped keys to one network and one kind of object."""

    root_key: bytes

    def context(self, kind: str, content: bytes) -> bytes:
        return f"postern/1/{kind}\0".encode() + sha256(self.root_key)[:16] + content

    def sign(self, key: Ed25519PrivateKey, kind: str, content: bytes) -> bytes:
        return key.sign(self.context(kind, content))

    def verify(self, key: bytes, kind: str, content: bytes, signature: bytes) -> None:
        try:
            Ed25519PublicKey.from_public_bytes(key).verify(signature, self.context(kind, content))
        except (InvalidSignature, ValueError) as error:
            raise Invalid(f"bad signature on a {kind}") from error


def other_lane(grant: bytes) -> bytes:
    return grant[:4] + bytes(byte ^ 0xFF for byte in grant[4:])


def cut(data: bytes, size: int) -> list[bytes]:
    return [data[start : start + size] for start in range(0, len(data), size)] or [b""]


def chunk_nonce(index: int, count: int, has_id: bool = False) -> bytes:
    return bytes([has_id, 0, 0]) + index.to_bytes(8) + bytes([index == count - 1])


def commit(key: bytes, nonce: bytes, chunk: bytes) -> bytes:
    """A body's first chunk, with a commitment in place of its tag."""
    return chunk[:-16] + sha256(b"postern/1/commit\0" + key + nonce + chunk[-16:])[:16]


def open_committed(key: bytes, nonce: bytes, chunk: bytes) -> bytes:
    piece = Cipher(algorithms.AES(key), modes.CTR(nonce + (2).to_bytes(4))).decryptor().update(chunk[:-16])
    if not hmac.compare_digest(commit(key, nonce, AESGCM(key).encrypt(nonce, piece, None)), chunk):
        raise InvalidTag
    return piece


def seal_body(key: bytes, payload: bytes, version: int = VERSION) -> bytes:
    pieces, cipher = cut(payload, PIECE_BYTES), AESGCM(key)
    first, *rest = (cipher.encrypt(chunk_nonce(i, len(pieces)), piece, None) for i, piece in enumerate(pieces))
    return (commit(key, chunk_nonce(0, len(pieces)), first) if version >= 3 else first) + b"".join(rest)


def open_body(key: bytes, body: bytes, version: int) -> bytes:
    chunks, cipher = cut(body, CHUNK_BYTES), AESGCM(key)

    def decrypt(has_id: bool) -> bytes:
        nonces = (chunk_nonce(index, len(chunks), has_id) for index in range(len(chunks)))
        return b"".join(
            open_committed(key, nonce, chunk) if version >= 3 and index == 0 else cipher.decrypt(nonce, chunk, None)
            for index, (nonce, chunk) in enumerate(zip(nonces, chunks, strict=True))
        )

    try:
        return decrypt(has_id=False)
    except InvalidTag:
        return decrypt(has_id=True)[REPEAT_ID_BYTES:]


class Position(NamedTuple):
    run: int
    seq: int
    first: int
    parent: int

    @classmethod
    def decode(cls, data: bytes) -> Self:
        return cls(*(int.from_bytes(data[a:b]) for a, b in ((0, 8), (8, 14), (14, 20), (20, 28))))

    def encode(self) -> bytes:
        return self.run.to_bytes(8) + self.seq.to_bytes(6) + self.first.to_bytes(6) + self.parent.to_bytes(8)

    @property
    def previous_run(self) -> int:
        return self.run if self.seq > self.first else self.parent


@dataclass(frozen=True)
class Header:
    key_epochs: bytes
    grant: bytes
    position: Position
    expires_at: int
    horizon: int
    body_length: int
    body_hash: bytes
    queued_after: int = 0
    follows: bytes = NO_LINEAGE
    is_closely_timed: bool = False
    is_marked: bool = False
    # These two are empty unless their flags are set.
    mission: bytes = b""
    file: bytes = b""
    # The id, run and number of the bundle that lists that file.
    listed_in: bytes = b""
    version: int = VERSION

    @classmethod
    def decode(cls, data: bytes) -> Self:
        if data[:2] not in (b"\1\1", b"\2\1", b"\3\1"):
            raise Invalid("unknown version or suite")
        expires_at, horizon, length = (int.from_bytes(data[a:b]) for a, b in ((48, 54), (54, 60), (60, 64)))
        position, version = Position.decode(data[20:48]), data[0]
        header = cls(data[2:4], data[4:20], position, expires_at, horizon, length, data[64:96], version=version)
        if version >= 2:
            header = replace(header, queued_after=int.from_bytes(data[96:102]))
        if version < 3:
            return header
        flags = int.from_bytes(data[110:111])
        if flags > CLOSELY_TIMED | FOR_MISSION | OF_FILE | MARKED:
            raise Invalid("an unknown flag")
        mission = data[111:119] if flags & FOR_MISSION else b""
        file = data[111 + len(mission) :][:46] if flags & OF_FILE else b""
        header = replace(header, is_closely_timed=bool(flags & CLOSELY_TIMED), is_marked=bool(flags & MARKED))
        return replace(header, follows=data[102:110], mission=mission, file=file[:16], listed_in=file[16:])

    def encode(self) -> bytes:
        numbers = self.expires_at.to_bytes(6) + self.horizon.to_bytes(6) + self.body_length.to_bytes(4)
        flags = CLOSELY_TIMED * self.is_closely_timed | MARKED * self.is_marked
        flags |= FOR_MISSION * bool(self.mission) | OF_FILE * bool(self.file)
        added_by_each_version = [
            bytes([self.version, 1]) + self.key_epochs + self.grant + self.position.encode() + numbers + self.body_hash,
            self.queued_after.to_bytes(6),
            self.follows + bytes([flags]) + self.mission + self.file + self.listed_in,
        ]
        return b"".join(added_by_each_version[: self.version])

    @property
    def is_version_1(self) -> bool:
        return self.version == 1

    @property
    def is_urgent(self) -> bool:
        return bool(self.key_epochs[0] & URGENT)

    @property
    def lineage(self) -> bytes:
        """Empty before version 3."""
        return sha256(self.follows + self.bundle)[:8] if self.version >= 3 else b""

    @property
    def opening_bytes(self) -> int:
        return 100 if self.version >= 3 else 96

    @property
    def step(self) -> int:
        return (self.position.seq - self.position.first) % STRETCH_BUNDLES

    @property
    def scope(self) -> bytes:
        return replace(self, position=self.position._replace(seq=self.position.seq - self.step)).encode()[:48]

    @property
    def bundle(self) -> bytes:
        return self.body_hash[:16]


@dataclass(frozen=True)
class Envelope:
    header: Header
    # In version 1 this is the signature, and there is no tag.
    opening: bytes
    tag: bytes
    # The wrapped key, or its hash once the envelope is shrunk.
    tail: bytes

    @classmethod
    def decode(cls, data: bytes) -> Self:
        header = Header.decode(data)
        rest = data[len(header.encode()) :]
        if not header.is_version_1:
            tag_at = header.opening_bytes
            envelope = cls(header, rest[:tag_at], rest[tag_at : tag_at + 16], rest[tag_at + 16 :])
        elif len(rest) % 2 and rest[-1] == 1:
            # The mark of version 1 matters only to a recipient that can be restored.
            envelope = cls(header, rest[:64], b"", rest[64:-1])
        else:
            envelope = cls(header, rest[:64], b"", rest[64:])
        if len(envelope.tail) not in ((32, 80) if header.is_version_1 else (16, 32)):
            raise Invalid(f"an envelope of {len(data)} bytes")
        return envelope

    def encode(self) -> bytes:
        return self.header.encode() + self.opening + self.tag + self.tail

    @property
    def _hash_bytes(self) -> int:
        return 32 if self.header.is_version_1 else 16

    @property
    def is_shrunk(self) -> bool:
        return len(self.tail) == self._hash_bytes

    def shrunk(self) -> Self:
        return self if self.is_shrunk else replace(self, tail=sha256(self.tail)[: self._hash_bytes])

    @property
    def covered(self) -> bytes:
        return self.header.encode() + self.shrunk().tail


class Skip(NamedTuple):
    start: int
    end: int
    reason: int


@dataclass(frozen=True)
class Receipt:
    grant: bytes
    position: Position
    serial: int
    expires_at: int
    skips: tuple[Skip, ...] = ()
    # Empty before version 3.
    lineage: bytes = b""
    of_file: bool = False

    def sign(self, network: Network, key: Ed25519PrivateKey) -> bytes:
        content = self.grant + self.position.encode() + self.serial.to_bytes(6) + self.expires_at.to_bytes(6)
        content = b"\3" + content + self.lineage + bytes([self.of_file]) if self.lineage else b"\2" + content
        content += b"".join(skip.start.to_bytes(6) + skip.end.to_bytes(6) + bytes([skip.reason]) for skip in self.skips)
        return content + network.sign(key, "receipt", content)

    @staticmethod
    def grant_of(data: bytes) -> bytes:
        return data[1:17]

    @classmethod
    def open(cls, network: Network, key: bytes, data: bytes) -> Self:
        content, signature = data[:-64], data[-64:]
        skips_at = {b"\1": 51, b"\2": 57, b"\3": 66}.get(data[:1])
        if not skips_at or len(content) < skips_at or (len(content) - skips_at) % 13:
            raise Invalid("a malformed receipt")
        network.verify(key, "receipt", content, signature)
        rows = (content[at : at + 13] for at in range(skips_at, len(content), 13))
        skips = tuple(Skip(int.from_bytes(row[:6]), int.from_bytes(row[6:12]), row[12]) for row in rows)
        serial, expires_at = int.from_bytes(content[45:51]), int.from_bytes(content[51:skips_at][:6])
        return cls(
            cls.grant_of(data), Position.decode(content[17:45]), serial, expires_at, skips, content[57:skips_at][:8]
        )
