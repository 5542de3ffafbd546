"""Sending: positions, submission, acceptance in order, and the recipients' receipts."""

import hmac
import secrets
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import device_pb2 as pb

from .files import Sealed, Uploads, listing, mark
from .formats import (
    CHUNK_BYTES,
    NO_LINEAGE,
    URGENT,
    VERSION,
    Envelope,
    Header,
    Position,
    Receipt,
    cut,
    seal_body,
    sha256,
)
from .identity import Identity
from .link import Link, now
from .recorder import Recorder
from .sealing import Sealer

TICKETS_MAX = 8192
RETRY_S, WATCH_S = 0.5, 3.0
# How often a question about an ended edge may go unanswered.
ASKS_MAX = 8
SKIPPED_AS = {1: "expired", 2: "unopenable", 3: "not_member"}
# Only the custodians can know that the recipient never had a bundle.
CLAIMS = ("expired", "not_member")


@dataclass(eq=False)
class Copy:
    """One bundle, for one recipient."""

    to: str
    envelope: Envelope
    body: bytes
    key: bytes
    stored: bool = False
    in_flight: bool = False
    next_chunk: int = 0

    def question(self) -> pb.Cancel:
        """Asks whether it was ever handed over."""
        header = self.envelope.header
        return pb.Cancel(
            grant=header.grant,
            run=header.position.run,
            seq=header.position.seq,
            bundle=header.bundle,
            expires_at=header.expires_at,
            expired_and_queued_after=header.queued_after,
        )


@dataclass
class Edge:
    sealer: Sealer
    # This client forgets everything when it ends, and starts a run on each link.
    tip: Position = field(default_factory=lambda: Position(secrets.randbits(64) or 1, seq=0, first=1, parent=0))
    lineage: bytes = NO_LINEAGE
    # Positions up to the first may leave. A ping has been sent for those up to the second.
    proven: int = 0
    pinged: int = 0
    horizon: int = 0
    retry_at: float = 0
    unaccepted: deque[Copy] = field(default_factory=deque)
    unsettled: deque[Copy] = field(default_factory=deque)

    def may_submit(self, copy: Copy) -> bool:
        return copy.envelope.header.position.seq <= self.proven and not (copy.stored or copy.in_flight)

    def seal_next(self, header: Header, key: bytes) -> Envelope:
        self.tip = self.tip._replace(seq=self.tip.seq + 1)
        header = replace(header, position=self.tip, follows=self.lineage)
        self.lineage = header.lineage
        return self.sealer.seal(header, key)

    def move_to_new_run(self, first: int) -> None:
        """The new run is drawn after these bundles were fixed, which proves their positions."""
        moved = [copy for copy in self.unaccepted if copy.envelope.header.position.seq >= first]
        old = moved[0].envelope.header.position if moved else self.tip._replace(seq=first)
        parent = old.previous_run if first > 1 else 0
        self.tip, self.lineage = Position(secrets.randbits(64) or 1, first - 1, first, parent), NO_LINEAGE
        for copy in moved:
            copy.envelope, copy.stored, copy.in_flight = self.seal_next(copy.envelope.header, copy.key), False, False
        self.proven, self.pinged, self.retry_at = self.tip.seq, self.tip.seq, 0


@dataclass
class Ending:
    """An edge that has ended, while its custodians are asked: first for their receipts, and then to vouch."""

    edge: Edge
    request: int = 0
    answers: int = 0
    has_receipts: bool = False
    asks: int = 0
    ask_at: float = 0


@dataclass
class Claim:
    """What a receipt says of a copy that it skips, until the custodians have answered."""

    copy: Copy
    state: str
    asks: int = 0
    ask_at: float = 0

    def question(self) -> pb.Cancel:
        question = self.copy.question()
        question.take_back = True
        return question


class Outbox:
    def __init__(self, identity: Identity, recorder: Recorder) -> None:
        self.identity, self.recorder = identity, recorder
        self.version = VERSION
        self.edges: dict[bytes, Edge] = {}
        self._files = Uploads()
        self._endings: dict[bytes, Ending] = {}
        self._claims: list[Claim] = []
        self._last_request = 0
        self.payload_keys: list[bytes] = []
        self._tickets: dict[int, Copy] = {}
        self._last_ticket = 0
        # By a ping's token: the tips that its pong proves.
        self._pings: dict[int, list[tuple[Edge, int]]] = {}
        self._watch_at = 0.0

    @property
    def is_answered(self) -> bool:
        is_unaccepted = any(edge.unaccepted for edge in self.edges.values())
        return not (self._endings or self._claims or self._files.unstored or is_unaccepted)

    def queue(
        self, to: list[str], payload: bytes, valid_s: float, files: Sequence[Sealed] = (), urgent: bool = False
    ) -> str:
        me = self.identity
        grants = {name: grant for name in to if (grant := me.grant_to(name))}
        if missing := set(to) - set(grants):
            raise LookupError(f"no grant leads to {sorted(missing)}")
        text = payload + listing([file.listed for file in files]) if files else payload
        key = hmac.digest(secrets.token_bytes(32), (b"\2" if files else b"\0") + text, "sha256")
        body = seal_body(key, text + mark(key) if files else text, self.version)
        body_hash, expires_at = sha256(body), me.clock.for_dating() + round(valid_s * 1000)
        queued_after = me.clock.earliest()
        for name, grant in grants.items():
            card = me.cards[grant.recipient]
            edge = self.edges.setdefault(grant.grant, Edge(Sealer(me.network, me.signing_key, card.sealing_key)))
            epochs = bytes([me.cards[me.id].key_epoch & 0x7F | URGENT * urgent, card.key_epoch & 0xFF])
            header = Header(epochs, grant.grant, edge.tip, expires_at, edge.horizon, len(body), body_hash, queued_after)
            edge.horizon = max(edge.horizon, expires_at)
            copy = Copy(name, edge.seal_next(replace(header, version=self.version), key), body, key)
            edge.unaccepted.append(copy)
            edge.unsettled.append(copy)
            for file in files:
                self._files.add(Sealer(me.network, me.signing_key, card.sealing_key), copy.envelope.header, file)
        self.payload_keys.append(key)
        bundle = body_hash[:16].hex()
        fields = {"from": me.name_of(me.id), "to": to, "n": len(self.payload_keys), "digest": sha256(payload).hex()}
        fields |= {"lane": "urgent"} if urgent else {}
        self.recorder.note("sent", fields, id=bundle, due_at=now(), expires_at=expires_at * 1000)
        return bundle

    def take_link(self) -> None:
        self._pings.clear()
        for edge in self.edges.values():
            edge.move_to_new_run(edge.proven + 1)
        self.start_again()

    def take_pong(self, token: int) -> None:
        for edge, seq in self._pings.pop(token, []):
            edge.proven = max(edge.proven, seq)

    def _ask_for_proofs(self, link: Link) -> None:
        if tips := [(edge, edge.tip.seq) for edge in self.edges.values() if edge.pinged < edge.tip.seq]:
            self._pings[token := secrets.randbits(64)] = tips
            link.send(pb.FromDevice(ping=pb.Ping(token=token)))
        for edge, seq in tips:
            edge.pinged = seq

    def start_again(self) -> None:
        """For a new link, and for Resubmit."""
        self._tickets.clear()
        self._watch_at, self._files.in_flight = 0, False
        for ending in self._endings.values():
            ending.ask_at = 0
        for edge in self.edges.values():
            for copy in edge.unaccepted:
                copy.in_flight, copy.next_chunk = False, 0

    def transmit(self, link: Link) -> None:
        for grant in [grant for grant in self.edges if not self.identity.is_alive(self.identity.grants[grant])]:
            self._end(grant)
        self._ask_about_endings(link)
        self._ask_about_claims(link)
        self._ask_for_proofs(link)
        # Copies that are next on their edges and share a body go in one Submit.
        waiting = [
            deque(filter(edge.may_submit, edge.unaccepted))
            for edge in self.edges.values()
            if edge.retry_at <= time.monotonic()
        ]
        while (waiting := [queue for queue in waiting if queue]) and len(self._tickets) + len(waiting) <= TICKETS_MAX:
            body = waiting[0][0].body
            self._submit(link, [queue.popleft() for queue in waiting if queue[0].body is body])
        self._files.transmit(link)
        watched = [grant for grant, edge in self.edges.items() if edge.unsettled]
        if watched and self._watch_at <= time.monotonic():
            link.send(pb.FromDevice(watch=pb.Watch(grants=watched, after=[0] * len(watched))))
            self._watch_at = time.monotonic() + WATCH_S

    def _submit(self, link: Link, copies: list[Copy]) -> None:
        header, body = copies[0].envelope.header, copies[0].body
        expired = header.expires_at < self.identity.clock.earliest()
        if not expired and len(body) > CHUNK_BYTES:
            grants, start = [copy.envelope.header.grant for copy in copies], min(copy.next_chunk for copy in copies)
            for index, data in list(enumerate(cut(body, CHUNK_BYTES)))[start:]:
                chunk = pb.Upload(bundle=header.bundle, index=index, data=data, grants=grants)
                chunk.is_hurried = header.is_urgent
                link.send(pb.FromDevice(upload=chunk))
        submit = pb.Submit(body=b"" if expired or len(body) > CHUNK_BYTES else body, repeat=True)
        for copy in copies:
            self._last_ticket += 1
            self._tickets[self._last_ticket] = copy
            copy.in_flight = True
            envelope = copy.envelope.shrunk() if expired else copy.envelope
            submit.envelopes.add(ticket=self._last_ticket, envelope=envelope.encode())
        link.send(pb.FromDevice(submit=submit))

    def take_answers(self, answers: pb.Answers) -> None:
        self._files.take_answers(answers)
        for ticket in answers.stored:
            if copy := self._tickets.pop(ticket, None):
                copy.stored = True
        for edge in self.edges.values():
            while edge.unaccepted and edge.unaccepted[0].stored:
                done = edge.unaccepted.popleft()
                self.recorder.note("accepted", id=done.envelope.header.bundle.hex(), to=[done.to])
        for refusal in answers.refused:
            copy = self._tickets.pop(refusal.ticket, None)
            if not copy or (grant := copy.envelope.header.grant) not in self.edges:
                continue
            if refusal.reason in (pb.REASON_EDGE_REVOKED, pb.REASON_RECIPIENT_REVOKED):
                self._end(grant)
            elif refusal.reason == pb.REASON_POSITION_TAKEN and copy is self.edges[grant].unaccepted[0]:
                self._move_to_new_run(grant)
            else:
                copy.in_flight, copy.next_chunk = False, refusal.next_chunk
                self.edges[grant].retry_at = time.monotonic() + RETRY_S

    def _move_to_new_run(self, grant: bytes) -> None:
        self._tickets = {ticket: copy for ticket, copy in self._tickets.items() if copy.envelope.header.grant != grant}
        edge = self.edges[grant]
        edge.move_to_new_run(edge.unaccepted[0].envelope.header.position.seq)

    def _end(self, grant: bytes) -> None:
        edge = self.edges.pop(grant)
        self._tickets = {ticket: copy for ticket, copy in self._tickets.items() if copy.envelope.header.grant != grant}
        if earlier := self._endings.get(grant):
            edge.unaccepted.extendleft(reversed(earlier.edge.unaccepted))
            edge.unsettled.extendleft(reversed(earlier.edge.unsettled))
        self._endings[grant] = Ending(edge)

    def _ask_about_endings(self, link: Link) -> None:
        for grant, ending in list(self._endings.items()):
            if not ending.edge.unsettled:
                del self._endings[grant]
            elif ending.ask_at <= time.monotonic():
                self._ask_about(link, grant, ending)

    def _ask_about(self, link: Link, grant: bytes, ending: Ending) -> None:
        ending.asks, ending.ask_at = ending.asks + 1, time.monotonic() + 2 * RETRY_S
        if ending.asks > ASKS_MAX:
            for copy in list(ending.edge.unsettled):
                self._settle(ending.edge, copy, "unknown")
        elif not ending.has_receipts:
            self._last_request += 1
            ending.request, ending.answers = self._last_request, 0
            link.send(pb.FromDevice(watch=pb.Watch(grants=[grant], after=[0], request=ending.request, everywhere=True)))
        else:
            for copy in ending.edge.unsettled:
                link.send(pb.FromDevice(cancel=copy.question()))

    def _ask_about_claims(self, link: Link) -> None:
        for claim in [claim for claim in self._claims if claim.ask_at <= time.monotonic()]:
            claim.asks, claim.ask_at = claim.asks + 1, time.monotonic() + 2 * RETRY_S
            if claim.asks > ASKS_MAX:
                self._decide(claim, never_handed=False)
            else:
                link.send(pb.FromDevice(cancel=claim.question()))

    def _decide(self, claim: Claim, never_handed: bool) -> None:
        self._claims.remove(claim)
        bundle, state = claim.copy.envelope.header.bundle.hex(), claim.state if never_handed else "unknown"
        self.recorder.note("told", id=bundle, to=claim.copy.to, state=state)

    def take_watched(self, watched: pb.Watched) -> None:
        for ending in self._endings.values():
            if ending.request == watched.request:
                ending.answers += 1
                if ending.answers == watched.answers:
                    ending.has_receipts, ending.asks, ending.ask_at = True, 0, 0

    def take_cancel_answer(self, answer: pb.CancelAnswer) -> None:
        for claim in [claim for claim in self._claims if claim.question() == answer.cancel and not answer.is_pending]:
            self._decide(claim, answer.never_handed)
        if not (ending := self._endings.get(answer.cancel.grant)):
            return
        ending.asks = 0
        if not answer.is_pending:
            for copy in [copy for copy in ending.edge.unsettled if copy.question() == answer.cancel]:
                self._settle(ending.edge, copy, "withheld" if answer.never_handed else "unknown")

    def _settle(self, edge: Edge, copy: Copy, state: str) -> None:
        edge.unsettled.remove(copy)
        bundle = copy.envelope.header.bundle.hex()
        if state != "delivered" and copy in edge.unaccepted:
            self.recorder.note("refused", id=bundle, to=[copy.to], reason="unknown" if state in CLAIMS else state)
        if state in CLAIMS:
            self._claims.append(Claim(copy, state))
        else:
            self.recorder.note("told", id=bundle, to=copy.to, state=state)

    def take_receipt(self, data: bytes) -> None:
        me = self.identity
        ending = self._endings.get(grant := Receipt.grant_of(data))
        if not (edge := ending.edge if ending else self.edges.get(grant)):
            return
        receipt = Receipt.open(me.network, me.cards[me.grants[grant].recipient].signing_key, data)
        run, seq = receipt.position.run, receipt.position.seq
        own = {
            copy.envelope.header.position.seq: copy
            for copy in edge.unsettled
            if copy.envelope.header.position.run == run
        }
        is_own = seq in own and receipt.lineage in (b"", own[seq].envelope.header.lineage)
        unaccepted = set(map(id, edge.unaccepted))
        is_contradicted = seq in own and not is_own and id(own[seq]) not in unaccepted
        for at, copy in own.items():
            # On an ended edge no answer will accept the others any more.
            if at <= seq and (id(copy) not in unaccepted or (ending and is_own)):
                reason = next((skip.reason for skip in receipt.skips if skip.start <= at <= skip.end), None)
                state = "delivered" if reason is None else SKIPPED_AS.get(reason, "unknown")
                self._settle(edge, copy, "unknown" if is_contradicted else state)
