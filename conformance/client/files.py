"""Files: the list that a bundle ends with, and the pieces that follow on the edge's other lane."""

import secrets
import time
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import device_pb2 as pb

from .formats import (
    CHUNK_BYTES,
    NO_LINEAGE,
    Envelope,
    Header,
    Invalid,
    Position,
    Receipt,
    cut,
    open_body,
    other_lane,
    seal_body,
    sha256,
)
from .identity import Identity
from .link import Link
from .recorder import Recorder
from .sealing import Sealer, unwrap

FILE_PIECE_BYTES = 1 << 20
FIRST_TICKET = 1 << 62
RETRY_S = 0.5


class Listed(NamedTuple):
    size: int
    media_type: str
    digest: bytes
    id: bytes
    name: str

    @property
    def pieces(self) -> int:
        return max(-(-self.size // FILE_PIECE_BYTES), 1)


def mark(key: bytes) -> bytes:
    return b"postern-files " + sha256(b"postern/1/files\0" + key)[:16].hex().encode()


def listing(files: list[Listed]) -> bytes:
    lines = (f"{it.size} {it.media_type} {it.digest.hex()} {it.id.hex()} {it.name}\n" for it in files)
    return b"\n\n" + "".join(lines).encode()


def split(key: bytes, plaintext: bytes) -> tuple[bytes, list[Listed]]:
    if not plaintext.endswith(mark(key)):
        return plaintext, []
    payload, _, text = plaintext.removesuffix(mark(key)).rpartition(b"\n\n")
    rows = (line.split(" ", 4) for line in text.decode().split("\n")[:-1])
    return payload, [Listed(int(a), b, bytes.fromhex(c), bytes.fromhex(d), name) for a, b, c, d, name in rows]


class Sealed:
    def __init__(self, name: str, content: bytes) -> None:
        keyed = [(secrets.token_bytes(32), piece) for piece in cut(content, FILE_PIECE_BYTES)]
        self.pieces = [(key, seal_body(key, piece)) for key, piece in keyed]
        file = sha256(self.pieces[-1][1])[:16]
        self.listed = Listed(len(content), "application/octet-stream", sha256(content), file, name)


class Uploads:
    """Sends each piece until it is stored. It follows no receipts."""

    def __init__(self) -> None:
        self.unstored: list[tuple[Envelope, bytes]] = []
        self._ticket, self._retry_at = FIRST_TICKET, 0.0
        self.in_flight = False

    def add(self, sealer: Sealer, bundle: Header, file: Sealed) -> None:
        listed_in = bundle.bundle + bundle.position.run.to_bytes(8) + bundle.position.seq.to_bytes(6)
        common = replace(bundle, grant=other_lane(bundle.grant), follows=NO_LINEAGE, file=file.listed.id)
        common = replace(common, listed_in=listed_in)
        for seq, (key, body) in enumerate(file.pieces, start=1):
            position = Position(max(int.from_bytes(file.listed.id[:8]), 1), seq, first=1, parent=0)
            header = replace(common, position=position, horizon=bundle.expires_at if seq > 1 else 0)
            self.unstored.append(
                (sealer.seal(replace(header, body_length=len(body), body_hash=sha256(body)), key), body)
            )

    def transmit(self, link: Link) -> None:
        if not self.unstored or self.in_flight or time.monotonic() < self._retry_at:
            return
        (envelope, body), self.in_flight = self.unstored[0], True
        self._ticket += 1
        header, chunks = envelope.header, cut(body, CHUNK_BYTES) if len(body) > CHUNK_BYTES else []
        for index, data in enumerate(chunks):
            link.send(
                pb.FromDevice(upload=pb.Upload(bundle=header.bundle, index=index, data=data, grants=[header.grant]))
            )
        submit = pb.Submit(body=b"" if chunks else body, repeat=True)
        submit.envelopes.add(ticket=self._ticket, envelope=envelope.encode())
        link.send(pb.FromDevice(submit=submit))

    def take_answers(self, answers: pb.Answers) -> None:
        if self._ticket in answers.stored:
            self.in_flight = False
            self.unstored.pop(0)
        elif any(refusal.ticket == self._ticket for refusal in answers.refused):
            self.in_flight, self._retry_at = False, time.monotonic() + RETRY_S


@dataclass
class Coming:
    listed: Listed
    bundle: Header
    pieces: list[bytes] = field(default_factory=list)


class Downloads:
    def __init__(self, identity: Identity, recorder: Recorder) -> None:
        self.identity, self.recorder = identity, recorder
        self.whole: list[tuple[Listed, bytes]] = []
        self.coming: dict[bytes, Coming] = {}
        self.receipts: list[bytes] = []
        self.must_ask = False
        # By lane: the piece whose chunks are coming.
        self._open: dict[bytes, tuple[Header, bytes, list[bytes]]] = {}

    def expect(self, bundle: Header, files: list[Listed]) -> None:
        self.coming |= {listed.id: Coming(listed, bundle) for listed in files}
        self.must_ask |= bool(files)

    def ask(self, link: Link) -> None:
        if self.must_ask and self.coming:
            fetch = pb.Fetch(afresh=True)
            for file, it in self.coming.items():
                lane, first = other_lane(it.bundle.grant), len(it.pieces) + 1
                wanted = fetch.files.add(lane=lane, file=file, pieces=it.listed.pieces, mission=it.bundle.mission)
                setattr(wanted, "from", first)
            link.send(pb.FromDevice(fetch=fetch))
        self.must_ask = False

    def take_parcel(self, envelope: Envelope, body: bytes) -> None:
        me, header = self.identity, envelope.header
        file = self.coming.get(header.file)
        if not file or header.grant != other_lane(file.bundle.grant) or header.position.seq != len(file.pieces) + 1:
            return
        sender = me.cards[me.grants[file.bundle.grant].sender]
        key = unwrap(me.network, sender.signing_key, me.sealing_key, envelope) or b""
        if header.body_length > CHUNK_BYTES:
            self._open[header.grant] = header, key, []
        else:
            self._take_piece(header, key, body)

    def take_download(self, download: pb.Download) -> None:
        if download.grant not in self._open:
            return
        header, key, chunks = self._open[download.grant]
        if (download.bundle, download.index) == (header.bundle, len(chunks)):
            chunks.append(download.data)
        if len(chunks) * CHUNK_BYTES >= header.body_length:
            del self._open[download.grant]
            self._take_piece(header, key, b"".join(chunks))

    def _take_piece(self, header: Header, key: bytes, body: bytes) -> None:
        me, file = self.identity, self.coming[header.file]
        if sha256(body) != header.body_hash:
            raise Invalid("a piece that its sender did not sign")
        file.pieces.append(open_body(key, body, header.version))
        if len(file.pieces) == file.listed.pieces:
            content = b"".join(self.coming.pop(header.file).pieces)
            if (len(content), sha256(content)) != (file.listed.size, file.listed.digest):
                raise Invalid("a file that is not what its bundle lists")
            self.whole.append((file.listed, content))
            fields = {"from": me.name_of(me.grants[file.bundle.grant].sender), "digest": sha256(content).hex()}
            self.recorder.note("delivered", fields, device=me.name_of(me.id), id=header.file.hex(), lane="bulk")
        receipt = Receipt(header.grant, header.position, 0, header.expires_at, (), header.lineage, of_file=True)
        self.receipts.append(receipt.sign(me.network, me.signing_key))
